package dataset

import "fmt"

func applyScale(value int, scale float64) int { return max(int(float64(value)*scale), 1) }

// writeBlob writes one incompressible file of 600 MiB.
func writeBlob(stream *importStream, scale float64) {
	stream.beginCommit(mainBranch)
	stream.writeRandomFile("model.bin", applyScale(600<<20, scale))
}

// writeHuge writes ten incompressible files of 6 GiB in total.
func writeHuge(stream *importStream, scale float64) {
	const fileCount = 10
	stream.beginCommit(mainBranch)
	for number := range fileCount {
		stream.writeRandomFile(fmt.Sprintf("part%d.bin", number), applyScale(6<<30/fileCount, scale))
	}
}

// writeSmallObjects writes text files of 1 to 7 KB whose pack has about 600 MiB.
func writeSmallObjects(stream *importStream, scale float64) {
	stream.beginCommit(mainBranch)
	for number := range applyScale(325_000, scale) {
		path := fmt.Sprintf("%d/%d/%d.txt", number/10_000, number/100%100, number%100)
		stream.writeFile(path, stream.generateText(1000+stream.random.IntN(6000)))
	}
}

// writeDeltaChain writes ten versions of a 200 MiB file. git fast-import stores each one
// as a delta on the previous one.
func writeDeltaChain(stream *importStream, scale float64) {
	const versionCount, editCount, editSize = 10, 100, 100
	content := make([]byte, applyScale(200<<20, scale)+editSize)
	_, _ = stream.source.Read(content) // ChaCha8.Read never fails.
	for range versionCount {
		for range editCount {
			copy(content[stream.random.IntN(len(content)-editSize):], stream.generateText(editSize))
		}
		stream.beginCommit(mainBranch)
		stream.writeFile("database.bin", content)
	}
}

// writeRefs writes 50,000 refs on distinct commits: nine branches for each annotated tag.
func writeRefs(stream *importStream, scale float64) {
	stream.beginCommit(mainBranch)
	for number := 1; number < applyScale(50_000, scale); number++ {
		stream.beginCommit(mainBranch)
		stream.writeFile("result.txt", stream.generateText(200))
		if number%10 == 0 {
			stream.writeTag(fmt.Sprintf("run-%d", number))
		} else {
			fmt.Fprintf(stream, "reset refs/heads/agent/%d\nfrom :%d\n", number, stream.lastMark)
		}
	}
}

// writeManyObjects writes five million tiny objects in 500,000 commits. Their index is
// twice as large as a worker's memory limit.
func writeManyObjects(stream *importStream, scale float64) {
	const filesPerCommit = 6
	for range applyScale(500_000, scale) {
		stream.beginCommit(mainBranch)
		directory := stream.random.IntN(100)
		for number := range filesPerCommit {
			stream.writeFile(fmt.Sprintf("%d/%d/%d.txt", directory/10, directory%10, number), fmt.Append(nil, stream.random.Uint64()))
		}
	}
}

// history is the working tree of writeHistory.
type history struct {
	*importStream
	sources [][]byte
}

const (
	historySourceCount    = 3000
	historyGeneratedCount = 100
)

// writeHistory writes a million objects in 1.5 GiB, with a tip of about 7 MiB. Each cycle
// is a topic branch, concurrent commits on main and their merge.
func writeHistory(stream *importStream, scale float64) {
	const cycleCount, topicLength, mainLength, cyclesPerTag = 7700, 4, 5, 10
	h := history{importStream: stream}
	h.beginCommit(mainBranch)
	for number := range historySourceCount {
		h.sources = append(h.sources, h.generateText(1000+h.random.IntN(6000)))
		h.writeSource(number)
	}
	for cycle := range applyScale(cycleCount, scale) {
		var topicEdits []int
		for range topicLength {
			h.beginCommit("refs/heads/topic", h.lastMark)
			topicEdits = append(topicEdits, h.editSources()...)
		}
		topicMark := h.lastMark
		for range mainLength {
			h.beginCommit(mainBranch)
			h.editSources()
			h.replaceGeneratedFiles()
		}
		h.beginCommit(mainBranch, h.lastMark, topicMark)
		for _, number := range topicEdits {
			h.writeSource(number)
		}
		if cycle%cyclesPerTag == 0 {
			h.writeTag(fmt.Sprintf("v%d", cycle/cyclesPerTag))
		}
	}
}

func (h *history) writeSource(number int) {
	h.writeFile(fmt.Sprintf("module%d/package%d/file%d.txt", number/150, number/15, number), h.sources[number])
}

// editSources changes a few lines in adjacent files and returns their numbers.
func (h *history) editSources() (numbers []int) {
	const fileCount, editSize = 8, 200
	first := h.random.IntN(historySourceCount - fileCount)
	for number := first; number < first+fileCount; number++ {
		content := h.sources[number]
		copy(content[h.random.IntN(len(content)-editSize):], h.generateText(editSize))
		h.writeSource(number)
		numbers = append(numbers, number)
	}
	return numbers
}

// replaceGeneratedFiles rewrites files completely, which makes the history much larger than its tip.
func (h *history) replaceGeneratedFiles() {
	for range 2 {
		h.writeFile(fmt.Sprintf("generated/table%d.txt", h.random.IntN(historyGeneratedCount)), h.generateText(52_000))
	}
}
