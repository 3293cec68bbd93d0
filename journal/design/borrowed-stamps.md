# Borrowed stamps: pushes that post to the first URL after a redirect

## Problem

Git with a credential helper, and isomorphic-git, lose the [stamp](push-stamps.md) of their redirect. An independent model-run test ran git 2.39.5 and 2.56.0
with the token in the URL, a helper or a header, through three resending proxies, in five histories. Each copy arrived after a dry run of its token.

| Of 90 cases | 06eae7c | The first version of stamps | Now |
| --- | --: | --: | --: |
| A copy was applied | 18 | 10 | 2 |
| Of these, safe in 06eae7c | | 8 | 0 |
| A deliberate push was refused | 0 | 12 | 4 |

All failures of the last two columns have a helper. The copies came through a proxy that shares connections and adds no `X-Forwarded-For`.
The four refusals are the fourth creation of one branch at one commit.

## Git cannot be made to keep the redirect

Git adopts a redirect only from its first request, which has no token. Both versions behaved alike against a mock server:

| Responses | Result |
| --- | --- |
| 401, then 302 | It posts to the first URL |
| 401, 302, and 401 from the stamped URL | `Authentication failed` |
| 302, then 401 | It posts to the stamped URL. But with `credential.useHttpPath` it asks the helper for the stamped path, finds no token, and fails |

The last order would also need a call to the owner for each 401, and would tell anybody that a repository exists.

## Invariant

Behind a proxy that adds a forwarding header or shares no connection, a borrowed stamp never admits a copy within a day.
The three rules are in `pushdedup/tag.go`. The exact one records each accepted push of such a client with the one bit, the tag, that it echoes.
A push without that record is no copy. The record belongs to the name, so it also protects the next repository of that name.
It is replicated, and expires like that of a landing. Pending stamps are in memory, and their loss only causes an unknown outcome.

## Options and wrong guesses

| Option | Outcome |
| --- | --- |
| Refuse only if the *last* acceptance had the same tag | Repetitions are unlimited, and no case above was refused. But the model test applied a copy that its token had repeated meanwhile. Dropped |
| `agent` marks the redirect and `object-format` is the tag | The upgrade test applied a copy from 06eae7c, whose marker is `agent`. SHA-256 and empty repositories also need `object-format`. So the absence of `report-status-v2` marks the redirect, and `agent` is the tag. Git reads the options of a landing without that capability |
| Apply the exact rule on direct connections too | It would end the case below, but limit repetitions for every user of a helper. Not built |
| Forget all pending stamps after a rejection | In a repository whose events had expired, one `fetch first` gave every concurrent push of the token an unknown outcome. They are now only marked |
| Search the last 10,000 effects for every push without a stamp | If the cached history held fewer, each push read them all again, in the write queue. The search now starts at the advertisement. A program that requests none still pays for it |

## Beside 06eae7c

At cluster version 4, the first version sent a tag that matched nothing, and redirected some pushes, which old gateways refuse. Ordinary pushes to a reused name or
to an old repository then failed for the whole upgrade. Now nothing is redirected at version 4. Gateways pass the marker and the tag of 06eae7c,
and an upgraded owner lets every push without the marker borrow its stamp. Both releases keep the tag in table `P`.

## The shipped proxies

They closed the client's connection after an advertisement, so that git would not resend. They add `X-Forwarded-For`, so git's own copy
is refused like that of a proxy. They now keep the connection, which saves each push a TLS handshake.

## What remains

- A proxy that shares connections and adds no header can put a copy on the connection of another command, which looks like a direct client.
  The tag stops it unless another push of the token was undone meanwhile, as in 06eae7c. A client without a tag has no protection, as in 06eae7c.
- Behind any other proxy, each tag admits one repetition a day. A third one equals an earlier push byte for byte.
  `object-format` could carry a second bit for SHA-1.

No rule can end both. A client that echoes k bits has 2^k different requests for one update, so its next repetition equals a copy of an earlier one,
and on a shared connection it also arrives like one. The server must then either refuse a repetition or apply a copy. Git has no longer echo: `session-id`
is the client's own, a certificate's nonce needs a signed push, cookies need `http.cookieFile`, and a redirect of the POST is not followed.
Refusing would stop every direct user of a helper at the third repetition, which 06eae7c allows, so the direct connection keeps its trust.
