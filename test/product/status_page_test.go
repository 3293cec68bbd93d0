package product

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

// browser is one tab of headless Chromium.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WindowSize(1280, 900), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, cancelTimeout := context.WithTimeout(context.Background(), testcluster.Timeout)
	t.Cleanup(cancelTimeout)
	ctx, stopProcess := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(stopProcess)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	return browser{t, ctx}
}

func (b browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, actions...))
}

func (b browser) evaluateText(expression string) string {
	b.t.Helper()
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	require.NoError(b.t, err)
	return text
}

func (b browser) checkText(selector, expected string) error {
	if text := b.evaluateText(fmt.Sprintf("document.querySelector(%q)?.innerText", selector)); !strings.Contains(text, expected) {
		return fmt.Errorf("%s has the text %q: expected %q", selector, text, expected)
	}
	return nil
}

func (b browser) waitForText(selector, expected string) {
	b.t.Helper()
	testcluster.WaitUntil(b.t, func() error { return b.checkText(selector, expected) })
}

// saveScreenshot writes a file that `go test -artifacts` keeps.
func (b browser) saveScreenshot(name string) {
	image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	require.NoError(b.t, err)
	require.NoError(b.t, os.WriteFile(filepath.Join(b.t.ArtifactDir(), name+".png"), image, 0o644))
}

func TestStatusPage(t *testing.T) {
	f, b := startFixture(t), startBrowser(t)
	const markup = "<b>bold</b>"
	f.createWithReadme("team/baseline")
	f.Nodes[0].ForkRepository("team/baseline", "team/parent")
	token := f.Nodes[0].ForkRepository("team/parent", "team/app").Token
	f.createCommit("team/app", newOrphanRequest(markup, "page.html", "<!doctype html>"+markup))
	f.Nodes[0].DeleteRepository("team/baseline")
	f.Nodes[0].CreateRepository("team/baseline")

	b.runActions(chromedp.Navigate(f.Nodes[0].URL), chromedp.SendKeys("#token", token+"\r"))
	b.waitForText("#error", "requires the admin token")
	b.saveScreenshot("sign-in")
	b.runActions(chromedp.SendKeys("#token", f.AdminToken+"\r"))
	b.waitForText("#health", "Healthy")
	testcluster.WaitUntil(t, func() error {
		f.Nodes[1].Call("GET", "/team/app.git/info/refs?service=git-upload-pack", nil, nil)
		return errors.Join(b.checkText("#rate-chart", "advertise"), b.checkText("#latency-chart", "advertise"), b.checkText("#hot", "team/app"))
	})
	b.runActions(chromedp.SendKeys("#repository-name", "team/app\r"))
	b.waitForText("#repository", "refs/heads/"+markup)
	b.waitForText("#repository ol", "team/parent\nteam/baseline (deleted)")
	require.Equal(t, "null", b.evaluateText(`document.querySelector("b")`))
	b.saveScreenshot("healthy")

	f.Nodes[2].Kill()
	b.waitForText("#summary", "2 / 3")
	b.waitForText("#shards", "n2")
	b.saveScreenshot("degraded")

	// Navigation cannot carry a Bearer header, so a proxy adds it, as a platform's would.
	target, err := url.Parse(f.Nodes[0].URL)
	require.NoError(t, err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(target)
		request.Out.Header.Set("Authorization", "Bearer "+token)
	}})
	defer proxy.Close()
	b.runActions(chromedp.Navigate(proxy.URL + "/v1/repos/team/app/raw?path=page.html&ref=" + url.QueryEscape(markup)))
	require.Equal(t, "<!doctype html>"+markup, b.evaluateText("document.body.innerText"))
}
