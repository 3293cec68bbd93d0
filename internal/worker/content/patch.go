package content

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/url"

	"gitfleet/internal/git/diff"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/worker/actorapi"
)

// chargedBuffer holds a response in a shared worker, which must not begin one that it may be unable to finish.
type chargedBuffer struct {
	account *budget.Account
	data    []byte
}

func (b *chargedBuffer) Write(data []byte) (int, error) {
	if err := b.account.Charge(2 * int64(len(data))); err != nil {
		return 0, err
	}
	b.data = append(b.data, data...)
	return len(data), nil
}

// sendPatch answers in the format of `git diff --binary --full-index`.
func (r *request) sendPatch() error {
	c, err := r.startComparison(cursor{})
	if err := cmp.Or(err, r.account.Charge(streamBytes)); err != nil {
		return err
	}
	r.writer.Header().Set(actorapi.PinnedQueryHeader, url.Values{"base": {c.base.id.String()}, "head": {c.head.id.String()}}.Encode())
	if !r.account.IsLimited() {
		return c.writePatch(r)
	}
	buffer := chargedBuffer{account: r.account}
	if err := c.writePatch(&buffer); err != nil {
		return err
	}
	_, err = r.Write(buffer.data)
	return err
}

func (c *comparison) writePatch(writer io.Writer) error {
	output := bufio.NewWriterSize(writer, streamBytes/2)
	err := c.visitChanges("", func(change diff.Change) error {
		err := c.writeChange(output, change)
		_, writeErr := output.Write(nil) // This returns the first failure of any write.
		return cmp.Or(err, writeErr)
	})
	if err != nil {
		return err
	}
	return output.Flush()
}

func (c *comparison) writeChange(output *bufio.Writer, change diff.Change) error {
	other, err := c.findRename(change)
	if !cmp.Or(change.Old, change.New).IsRegular() {
		// A rename has no mode, so `git apply` would refuse a directory that replaces the symbolic link.
		other = rename{}
	}
	switch {
	case err != nil || other.New.Exists():
		return err
	case other.Old.Exists():
		change.Old = other.Old
		return c.writeFilePatch(output, diff.FilePatch{Change: change, OldPath: other.Path, Similarity: other.similarity})
	case change.Old.Exists() && change.New.Exists() && change.Old.Mode != change.New.Mode && (!change.Old.IsRegular() || !change.New.IsRegular()):
		// A change of type is a deletion and an addition.
		if err := c.writeFilePatch(output, diff.FilePatch{Change: diff.Change{Path: change.Path, Old: change.Old}, OldPath: change.Path}); err != nil {
			return err
		}
		change.Old = diff.Node{}
	}
	return c.writeFilePatch(output, diff.FilePatch{Change: change, OldPath: change.Path})
}

func (c *comparison) writeFilePatch(output *bufio.Writer, patch diff.FilePatch) error {
	patch.WriteHeader(output, c.format)
	if patch.Old.ID == patch.New.ID {
		return nil
	}
	isText, err := c.readTexts(patch.Change, func(oldText, newText *diff.Text) error {
		hunks, err := diff.CompareLines(c.account, oldText, newText)
		if err == nil {
			patch.WriteHunks(output, oldText, newText, hunks)
		}
		return err
	})
	if isText || err != nil {
		return err
	}
	fmt.Fprintln(output, "GIT binary patch")
	if err := c.writeLiteral(output, patch.New); err != nil {
		return err
	}
	return c.writeLiteral(output, patch.Old)
}

func (c *comparison) writeLiteral(output io.Writer, node diff.Node) error {
	if !node.Exists() {
		return diff.WriteLiteral(output, bytes.NewReader(nil), 0)
	}
	location, err := c.store.Locate(node.ID)
	if err != nil {
		return err
	}
	size := c.store.GetEntry(location).Size
	if err := c.account.SpendOnDeflate(size); err != nil {
		return err
	}
	content, err := c.store.Open(location)
	if err != nil {
		return err
	}
	defer content.Close()
	return diff.WriteLiteral(output, content, size)
}
