# A zlib decoder of our own

## Problem

A pack does not record how long each compressed entry is, so the first pass must inflate the
entries one after another. With klauspost/compress 1.20.5, indexing 585 MB of small text files took
14.0 s against 12.3 s for `git index-pack`, and the profile put 73% of it in the Huffman loop.

The wrong guess was that faster hashing would be enough. It is enough for incompressible data
(1.5 s against 5.3 s for one 600 MiB blob), where there is nothing to decode.

## Options

| Option | Outcome |
|---|---|
| Hash on other goroutines | Not built. SHA-1 and Adler-32 were about 13% of the profile, which would only have drawn level with git. |
| libdeflate through cgo | Not built. It has no streaming interface, and a 600 MiB blob must fit in 128 MB. |
| A decoder in Go that loads 64 bits at a time | Chosen. The library reads its input through `ReadByte` so that it never reads past a stream. Owning the input buffer removes that need. |

## Result

Single runs on a shared machine:

| | klauspost | `internal/git/inflate` |
|---|--:|--:|
| 1,000 different 4 KB texts, `go test ./internal/git/inflate -bench .`, two runs | 148 and 172 MB/s | 218 and 247 MB/s |
| Indexing the 585 MB pack | 14.0 s | 9.0 s |

The expected gain was 2.5x and the measured one is 1.45x. The remaining time is spread evenly over
the loop; mispredicted branches between literals and matches are the likely cause, but that was not
measured.

## Risk

Clients inflate the stored bytes again, so accepting a stream that zlib rejects would store a
repository that cannot be cloned. The tests compare the decoder with the standard library on every
truncation and on single-bit changes of sample streams, and a differential fuzz target ran 650,000
inputs without a difference. Compression still uses klauspost/compress.
