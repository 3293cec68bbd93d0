package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/git/lfs"
	"gitfleet/internal/support/httpidle"
)

// git-lfs only fetches the objects of the source. This program uploads them, so no setting of git-lfs and no address
// in a response decides where they and the token go. See journal/bugs/import-of-lfs-objects.md.

const (
	maxConcurrentLFSUploads = 8
	// lfsOverheadBytes is about what the server stores beside an object.
	lfsOverheadBytes = 40
)

// lfsFiles lists LFS objects that git-lfs has stored in mediaDirectory.
type lfsFiles struct {
	mediaDirectory string
	pointers       []lfs.Pointer
}

func (f lfsFiles) getPath(pointer lfs.Pointer) string {
	oid := pointer.OID.String()
	return filepath.Join(f.mediaDirectory, oid[:2], oid[2:4], oid)
}

// fetchLFSObjects makes git-lfs store the objects of pointers in directory, unless it has them all.
func (s *session) fetchLFSObjects(directory string, pointers []lfs.Pointer) (files lfsFiles, _ error) {
	environment, err := s.runGit(directory, "lfs", "env")
	if err != nil {
		return files, fmt.Errorf("install git-lfs: %w", err)
	}
	_, rest, _ := strings.Cut(environment, "\nLocalMediaDir=")
	files.mediaDirectory, _, _ = strings.Cut(rest, "\n")
	files.pointers = pointers
	isMissing := func(pointer lfs.Pointer) bool {
		info, err := os.Stat(files.getPath(pointer))
		return err != nil || info.Size() != pointer.Size
	}
	if !slices.ContainsFunc(pointers, isMissing) {
		return files, nil
	}
	_, _ = s.runGit(directory, "lfs", "fetch", "--all") // It reports its failure, which may concern only refs that are not imported.
	if index := slices.IndexFunc(pointers, isMissing); index >= 0 {
		return files, fmt.Errorf("`git lfs fetch --all` does not find the object %s", pointers[index].OID)
	}
	return files, nil
}

// lfsDestination sends the LFS requests of one import to the configured URLs.
type lfsDestination struct {
	*session
	name, token, repositoryID string
	transport                 *http.Transport
}

func (s *session) newLFSDestination(token string, options importOptions) lfsDestination {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.ResponseHeaderTimeout, transport.MaxIdleConnsPerHost = httpidle.DefaultTimeout, maxConcurrentLFSUploads
	return lfsDestination{session: s, name: options.Name, token: token, repositoryID: options.repositoryID, transport: transport}
}

// listMissingObjects returns those of pointers that the repository cannot serve. It changes nothing.
func (d lfsDestination) listMissingObjects(pointers []lfs.Pointer) (missing []lfs.Pointer, _ error) {
	for batch := range slices.Chunk(pointers, lfs.MaxBatchPointers) {
		answers, err := d.sendBatch("download", batch)
		if err != nil {
			return nil, fmt.Errorf("list the repository's LFS objects: %w", err)
		}
		for index, answer := range answers {
			if len(answer.Actions) == 0 {
				missing = append(missing, batch[index])
			}
		}
	}
	return missing, nil
}

// checkQuota fails unless the repository can store the objects of pointers and packBytes. It changes nothing: it offers
// their total size as objects that cannot exist.
func (d lfsDestination) checkQuota(pointers []lfs.Pointer, packBytes int64) error {
	totalBytes := packBytes
	for _, pointer := range pointers {
		totalBytes += pointer.Size + lfsOverheadBytes
	}
	var offered []lfs.Pointer
	for ; totalBytes > 0 && len(offered) < lfs.MaxBatchPointers; totalBytes -= lfs.MaxObjectBytes {
		offered = append(offered, lfs.Pointer{Size: min(totalBytes, lfs.MaxObjectBytes)})
	}
	answers, err := d.sendBatch("upload", offered)
	for _, answer := range answers {
		if answer.Error != nil {
			return fmt.Errorf("upload %d LFS objects: %s", len(pointers), answer.Error.Message)
		}
	}
	return err
}

// uploadObjects returns once the server has verified and stored the objects of pointers.
func (d lfsDestination) uploadObjects(files lfsFiles, pointers []lfs.Pointer) error {
	if len(pointers) > 0 {
		d.printProgress("Uploading %d LFS objects", len(pointers))
	}
	uploads, ctx := errgroup.WithContext(d.ctx)
	uploads.SetLimit(maxConcurrentLFSUploads)
	for index := 0; index < len(pointers) && ctx.Err() == nil; index++ {
		pointer := pointers[index]
		uploads.Go(func() error {
			file, err := os.Open(files.getPath(pointer))
			if err != nil {
				return err
			}
			defer file.Close()
			if _, err := d.sendRequest(ctx, http.MethodPut, fmt.Sprintf("%s?size=%d", pointer.OID, pointer.Size), file, pointer.Size); err != nil {
				return fmt.Errorf("upload the LFS object %s: %w", file.Name(), err)
			}
			return nil
		})
	}
	return cmp.Or(uploads.Wait(), d.ctx.Err())
}

// sendBatch returns one answer for each of pointers.
func (d lfsDestination) sendBatch(operation string, pointers []lfs.Pointer) ([]api.LFSObject, error) {
	request := api.LFSBatchRequest{Operation: operation}
	for _, pointer := range pointers {
		request.Objects = append(request.Objects, api.LFSObject{OID: pointer.OID.String(), Size: pointer.Size})
	}
	input, _ := json.Marshal(request) // It has only strings and numbers.
	output, err := d.sendRequest(d.ctx, http.MethodPost, "batch", bytes.NewReader(input), int64(len(input)))
	var response api.LFSBatchResponse
	if err == nil {
		err = json.Unmarshal(output, &response)
	}
	if err == nil && len(response.Objects) != len(pointers) {
		return nil, fmt.Errorf("the batch response has %d objects, expected %d", len(response.Objects), len(pointers))
	}
	return response.Objects, err
}

// sendRequest sends size bytes of body to a path below info/lfs/objects. Every such request is safe to repeat.
func (d lfsDestination) sendRequest(ctx context.Context, method, path string, body io.ReaderAt, size int64) (output []byte, _ error) {
	err := d.client.RetryPush(ctx, d.name, func(remote string) error {
		request, err := http.NewRequestWithContext(ctx, method, remote+"/info/lfs/objects/"+path, io.NewSectionReader(body, 0, size))
		if err != nil {
			return newFinalError(err)
		}
		request.ContentLength = size
		request.Header.Set("Authorization", "Bearer "+d.token)
		request.Header.Set(api.RepositoryIDHeader, d.repositoryID)
		request.Header.Set("Content-Type", map[string]string{http.MethodPost: api.LFSMediaType, http.MethodPut: "application/octet-stream"}[method])
		response, err := httpidle.SendRequest(d.transport.RoundTrip, request, httpidle.DefaultTimeout) // A transport follows no redirect.
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode == http.StatusOK {
			output, err = io.ReadAll(response.Body)
			return err
		}
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes)) // The status is enough for the error.
		return &client.Error{
			StatusCode: response.StatusCode,
			Retryable:  response.StatusCode == http.StatusTooManyRequests || response.StatusCode >= http.StatusInternalServerError,
			Message:    fmt.Sprintf("%s answered %s: %s", remote, response.Status, bytes.TrimSpace(message)),
		}
	})
	return output, err
}
