// Package dataset generates the seeded repositories of the large-push benchmark.
package dataset

import (
	"bufio"
	"fmt"
	"io"

	"gitfleet/bench/stockgit"
)

// Dataset is one kind of large repository.
type Dataset struct {
	Name string
	// write emits the content at a scale, where 1 is the full size.
	write func(stream *importStream, scale float64)
	// compression is the zlib level of the generated pack; -1 is git's default.
	compression int
	// needsRepack is set if git fast-import's deltas differ from those of a real repository.
	needsRepack bool
}

// All lists the datasets.
var All = []Dataset{
	{Name: "blob", write: writeBlob, compression: -1},
	{Name: "small-objects", write: writeSmallObjects, compression: -1},
	{Name: "delta-chain", write: writeDeltaChain, compression: -1},
	{Name: "history", write: writeHistory, compression: 1, needsRepack: true},
	{Name: "refs", write: writeRefs, compression: -1},
	{Name: "many-objects", write: writeManyObjects, compression: -1},
	{Name: "huge", write: writeHuge, compression: 0},
}

// Find returns the dataset with the given name.
func Find(name string) (Dataset, error) {
	for _, candidate := range All {
		if candidate.Name == name {
			return candidate, nil
		}
	}
	return Dataset{}, fmt.Errorf("dataset %q is unknown", name)
}

// Generate creates the dataset as a bare repository in directory. Equal scales give equal ids.
func (d Dataset) Generate(directory string, scale float64) error {
	if _, err := stockgit.Run("", nil, "init", "--bare", "--initial-branch=main", directory); err != nil {
		return err
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		stream := newImportStream(bufio.NewWriterSize(writer, 1<<20))
		d.write(stream, scale)
		writer.CloseWithError(stream.Flush())
	}()
	compression := fmt.Sprintf("pack.compression=%d", d.compression)
	if _, err := stockgit.Run(directory, reader, "-c", compression, "-c", "fastimport.unpackLimit=0", "fast-import", "--quiet"); err != nil {
		return err
	}
	if d.needsRepack {
		if _, err := stockgit.Run(directory, nil, "repack", "-adf", "--threads=8"); err != nil {
			return err
		}
	}
	_, err := stockgit.Run(directory, nil, "pack-refs", "--all")
	return err
}
