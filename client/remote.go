package client

import (
	"context"
	"strings"

	"gitfleet/api"
)

// GetRemote returns the Git URL of the repository name under the configured URL that the client
// currently uses. Unlike api.Repository.Remote, it does not depend on a response.
func (c *Client) GetRemote(name string) string {
	return formatRemote(c.rotation.listURLs()[0], name)
}

// RetryPush calls push with the Git URL of the repository name, and repeats it on the next URL like a
// mutation. push must be idempotent, and return an *Error for a failure that the server reported.
// The retry timeout starts after the first attempt, which may be a long upload.
func (c *Client) RetryPush(ctx context.Context, name string, push func(remote string) error) error {
	err, isRetry := push(c.GetRemote(name)), false
	return c.retryAttempts(ctx, true, func(baseURL string) error {
		if isRetry {
			err = push(formatRemote(baseURL, name))
		}
		isRetry = true
		return err
	})
}

func formatRemote(baseURL, name string) string { return baseURL + "/" + name + ".git" }

// secureRemotes replaces each plain-HTTP remote in output, a decoded response, if baseURL is
// HTTPS. A node cannot detect a proxy that terminates TLS and sets no forwarding header.
func secureRemotes(output any, baseURL string) {
	switch output := output.(type) {
	case *api.Repository:
		if isHTTPS(baseURL) && !isHTTPS(output.Remote) {
			output.Remote = formatRemote(baseURL, output.Name)
		}
	case *api.RepositoryList:
		for index := range output.Repos {
			secureRemotes(&output.Repos[index], baseURL)
		}
	}
}

func isHTTPS(url string) bool { return strings.HasPrefix(strings.ToLower(url), "https://") }
