package client

import (
	"context"
	"encoding/binary"
	"encoding/json"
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

// DescribeBackupCluster returns at least the id and the version of the cluster, for `gitfleet backup`.
func (c *Client) DescribeBackupCluster(ctx context.Context) (*api.Cluster, error) {
	response, err := c.CallBackupOperation(ctx, api.DescribeClusterOperation, nil, nil)
	if GetCode(err) == CodeInvalid { // Release 0.5 and earlier ones lack the operation.
		return c.GetCluster(ctx)
	} else if err != nil {
		return nil, err
	}
	cluster := new(api.Cluster)
	return cluster, json.Unmarshal(response, cluster)
}
