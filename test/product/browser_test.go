package product

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/prerequisite"
	"gitfleet/test/testcluster"
)

// browser is one tab of headless Chromium.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) browser {
	path := prerequisite.RequireProgram(t, "chromium")
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WindowSize(1280, 900), chromedp.DisableGPU,
		chromedp.WSURLReadTimeout(testcluster.Timeout), chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, cancelTimeout := context.WithTimeout(context.Background(), 5*testcluster.Timeout)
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

func (b browser) readText(selector string) string {
	return b.evaluateText(fmt.Sprintf("document.querySelector(%q)?.innerText", selector))
}

// submitText replaces the text of an input field and presses Enter.
func (b browser) submitText(selector, text string) {
	b.runActions(chromedp.WaitVisible(selector))
	b.evaluateText(fmt.Sprintf("document.querySelector(%q).value = ''", selector))
	b.runActions(chromedp.SendKeys(selector, text+"\r"))
}

// clickLink follows the link with the given text inside the element of selector.
func (b browser) clickLink(selector, text string) {
	b.t.Helper()
	script := fmt.Sprintf("[...document.querySelectorAll(%q)].filter(link => link.textContent === %q).map(link => link.click()).length", selector+" a", text)
	testcluster.WaitUntil(b.t, func() error {
		if b.evaluateText(script) == "0" {
			return fmt.Errorf("%s has no link %q: %s", selector, text, b.readText(selector))
		}
		return nil
	})
}

func (b browser) checkText(selector, expected string) error {
	if text := b.readText(selector); !strings.Contains(text, expected) {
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
