// Package workload generates seeded Git content: a source-like baseline, and branches of
// small commits on top of it. Equal seeds give equal bytes; different seeds share no new object.
package workload

import (
	"math/rand/v2"
	"strings"
)

// identifiers is the vocabulary of generated text. Its size must be a power of two.
var identifiers = func() (words [4096]string) {
	syllables := strings.Fields(`read write buffer index count node tree request state config error value
		key path size offset client server cache entry header stream lock queue next parse encode result file name id item`)
	random := rand.New(rand.NewPCG(0, 0))
	for index := range words {
		words[index] = syllables[random.IntN(len(syllables))]
		for range random.IntN(3) {
			syllable := syllables[random.IntN(len(syllables))]
			words[index] += strings.ToUpper(syllable[:1]) + syllable[1:]
		}
	}
	return words
}()

// statements are split at the positions of their identifiers.
var statements = [...][]string{
	{"\t", ", err := ", ".", "(ctx, ", ")\n\tif err != nil {\n\t\treturn nil, err\n\t}\n"},
	{"\t", " = append(", ", ", ")\n"},
	{"\tfor _, ", " := range ", " {\n\t\t", "(", ")\n\t}\n"},
	{"\tif ", " == nil {\n\t\treturn ", "\n\t}\n"},
	{"\t// The ", " of a ", " must match the ", ".\n"},
	{"\t", ".", " = ", "\n"},
	{"\treturn ", "\n}\n\nfunc ", "(ctx context.Context, ", " *", ") error {\n"},
	{"\tdefer ", ".", "()\n"},
}

// appendCode appends statementCount statements. Like a real file, they use a small part of
// the vocabulary, so that zlib compresses a file to about a quarter.
func appendCode(text []byte, random *rand.PCG, statementCount int) []byte {
	const localIdentifierBits = 7
	first := random.Uint64()
	for range statementCount {
		bits := random.Uint64()
		for index, part := range statements[bits%uint64(len(statements))] {
			if bits >>= localIdentifierBits; index > 0 {
				text = append(text, identifiers[(first+bits%(1<<localIdentifierBits))%uint64(len(identifiers))]...)
			}
			text = append(text, part...)
		}
	}
	return text
}

// DeriveSeed returns an independent seed for each index.
func DeriveSeed(seed, index uint64) uint64 {
	var random rand.PCG
	random.Seed(seed, index)
	random.Seed(random.Uint64(), seed)
	return random.Uint64()
}
