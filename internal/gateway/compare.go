package gateway

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"gitfleet/api"
	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// maxCountedBytes bounds the file content that a gateway reads to count the lines of one page.
const maxCountedBytes = 64 << 20

// lineCountSlot lets one comparison of lines run at a time, because no worker limits its memory.
var lineCountSlot = make(chan struct{}, 1)

// compareRevisions adds the line counts that an owner of cluster version 2 omits. Their absence means that a file is binary.
func (s *Server) compareRevisions(c *call) error {
	if s.config.Directory.GetClusterVersion() >= model.ClusterVersion3 {
		return s.relayJSON("/compare")(c)
	}
	output, err := s.exchangeContent(c, c.getTarget(), "/compare?"+c.query.Encode(), nil)
	if err != nil {
		return err
	}
	var page api.Comparison
	var fields map[string]any // It keeps an omitted merge_base apart from null, which means that there is none.
	if err := cmp.Or(json.Unmarshal(output, &page), json.Unmarshal(output, &fields)); err != nil {
		return err
	}
	totalBytes := 0
	for index := range page.Files {
		if file := &page.Files[index]; file.Additions == nil {
			readBytes, err := s.countLines(c, &page, file)
			if totalBytes += readBytes; totalBytes > maxCountedBytes {
				return status.Errorf(status.Unavailable, "a page with over %d bytes of changed files requires cluster version 3; lower the limit, or finish upgrading every node", maxCountedBytes)
			}
			if err != nil {
				return err
			}
		}
	}
	fields["files"] = page.Files
	return c.sendJSON(http.StatusOK, fields)
}

func (s *Server) countLines(c *call, page *api.Comparison, file *api.ChangedFile) (readBytes int, err error) {
	exactPath, err := base64.StdEncoding.DecodeString(file.PathBase64)
	if err != nil {
		return 0, err
	}
	path := cmp.Or(string(exactPath), file.Path)
	oldContent, oldErr := s.readFileVersion(c, page.Base, path, file.OldMode, file.OldID)
	newContent, newErr := s.readFileVersion(c, page.Head, path, file.NewMode, file.NewID)
	readBytes = len(oldContent) + len(newContent)
	if err := cmp.Or(oldErr, newErr); err != nil || !diff.IsComparable(oldContent) || !diff.IsComparable(newContent) {
		return readBytes, err
	}
	select {
	case lineCountSlot <- struct{}{}:
		defer func() { <-lineCountSlot }()
	case <-c.ctx.Done():
		return readBytes, status.Errorf(status.Unavailable, "wait to count the lines of %q: %v", path, c.ctx.Err())
	}
	texts := diff.SplitTexts(oldContent, newContent)
	counts, err := diff.CountChangedLines(nil, texts[0], texts[1])
	file.Additions, file.Deletions = &counts.Additions, &counts.Deletions
	return readBytes, err
}

// readFileVersion returns one side of a change as a patch shows it. It truncates a file one byte after diff.MaxTextBytes.
func (s *Server) readFileVersion(c *call, revision, path, mode, id string) ([]byte, error) {
	switch mode {
	case "":
		return nil, nil
	case fmt.Sprintf("%06o", uint32(object.ModeSubmodule)):
		return fmt.Appendf(nil, "Subproject commit %s\n", id), nil
	}
	target := c.getTarget()
	response, err := s.backend.RequestContent(c.ctx, target.AsAuxiliary(), "/raw?"+url.Values{"ref": {revision}, "path": {path}}.Encode(), nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, diff.MaxTextBytes+1))
	if err != nil {
		return nil, newInterruptedError(err)
	}
	return content, nil
}
