package objectstore

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// openMockBucket returns a store whose server gives every request the same response.
func openMockBucket(t *testing.T, statusCode int, body string) Store {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(statusCode)
		_, _ = io.WriteString(writer, body) // The client reports a failure.
	}))
	t.Cleanup(server.Close)
	store, err := Open("s3://bucket", S3Config{Endpoint: server.URL, AccessKeyID: "key", SecretAccessKey: "secret"})
	require.NoError(t, err)
	return store
}

func TestS3_List_sortsByName(t *testing.T) {
	const body = "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>d/b</Key></Contents><Contents><Key>d/a</Key></Contents></ListBucketResult>"
	objects, err := openMockBucket(t, http.StatusOK, body).List(t.Context(), "d")
	require.NoError(t, err)
	require.Equal(t, []Object{{Name: "d/a"}, {Name: "d/b"}}, objects)
}

func TestS3_List_refusesAForeignOrIncompleteResponse(t *testing.T) {
	for _, body := range []string{
		"",
		"<html><body>Maintenance</body></html>",
		"<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
		"<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>d/a</Key></Contents>",
	} {
		_, err := openMockBucket(t, http.StatusOK, body).List(t.Context(), "d")
		require.Error(t, err, body)
	}
}

func TestS3_takesOnlyNoSuchKeyAsAbsence(t *testing.T) {
	for body, isAbsent := range map[string]bool{"<Error><Code>NoSuchKey</Code></Error>": true, "<Error><Code>NoSuchBucket</Code></Error>": false, "404 page not found": false} {
		store := openMockBucket(t, http.StatusNotFound, body)
		_, err := store.Get(t.Context(), "d/a")
		require.Error(t, err)
		require.Equal(t, isAbsent, errors.Is(err, fs.ErrNotExist), body)
		require.Equal(t, isAbsent, store.Delete(t.Context(), "d/a") == nil, body)
	}
}

func TestS3_Put_sendsTheChecksumThatObjectLockRequires(t *testing.T) {
	checksums := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { checksums <- request.Header.Get("Content-MD5") }))
	defer server.Close()
	store, err := Open("s3://bucket", S3Config{Endpoint: server.URL, AccessKeyID: "key", SecretAccessKey: "secret"})
	require.NoError(t, err)
	require.NoError(t, store.Put(t.Context(), "d/a", []byte("abc")))
	require.Equal(t, "kAFQmDzST7DWlj99KOF/cg==", <-checksums)
}

func TestS3_List_repeatsATruncatedPage(t *testing.T) {
	pages := map[string]string{
		"":     "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken><Contents><Key>d/a</Key></Contents></ListBucketResult>",
		"next": "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>d/b</Key></Contents></ListBucketResult>",
	}
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		page := pages[request.URL.Query().Get("continuation-token")]
		writer.Header().Set("Content-Length", strconv.Itoa(len(page)))
		if requestCount.Add(1)%2 == 1 {
			page = page[:len(page)/2]
		}
		_, _ = io.WriteString(writer, page) // The client reports a failure.
	}))
	defer server.Close()
	store, err := Open("s3://bucket", S3Config{Endpoint: server.URL, AccessKeyID: "key", SecretAccessKey: "secret"})
	require.NoError(t, err)
	objects, err := store.List(t.Context(), "d")
	require.NoError(t, err)
	require.Equal(t, []Object{{Name: "d/a"}, {Name: "d/b"}}, objects)
}

func TestDirectory_Put_leavesNoFileAfterAFailure(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "d", "a"), 0o700))
	store := directoryStore(directory)
	require.Error(t, store.Put(t.Context(), "d/a", []byte("abc")))
	objects, err := store.List(t.Context(), "d")
	require.NoError(t, err)
	require.Empty(t, objects)
}
