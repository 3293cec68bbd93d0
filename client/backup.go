package client

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"

	"gitfleet/api"
)

// CallBackupOperation posts an encoded message to /v1/backup/OPERATION, and returns the encoded response. Every
// operation is safe to repeat. openFiles, unless it is nil, returns the bytes that follow the message in one attempt.
// The messages are those of `gitfleet backup`, which needs the admin token.
func (c *Client) CallBackupOperation(ctx context.Context, operation string, message []byte, openFiles func() io.Reader) (output []byte, err error) {
	if openFiles != nil { // Replicating a large file can take minutes.
		var closeConnections func()
		c, closeConnections = c.withoutResponseTimeout()
		defer closeConnections()
	}
	r := &request{
		method: http.MethodPost, path: "/v1/backup/" + escapeSegment(operation), mediaTypes: []string{api.BackupMediaType},
		body: append(binary.BigEndian.AppendUint32(nil, uint32(len(message))), message...), openFiles: openFiles,
		bodyType: fmt.Sprintf("%s; %s=%d", api.BackupMediaType, api.BackupVersionParameter, api.BackupCommandVersion),
	}
	err = c.retryAttempts(ctx, false, func(baseURL string) error {
		response, err := c.sendOnce(ctx, baseURL, r)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		output, err = io.ReadAll(response.Body)
		return err
	})
	return output, err
}
