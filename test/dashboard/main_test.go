// Package dashboard_test drives "quarry dashboard" in a real browser.
package dashboard_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// serve returns the dashboard's address, which ends with a slash.
func serve(t *testing.T, w *harness.Workspace) string {
	t.Helper()
	process := w.Start("dashboard", "--json")
	harness.Await(t, "the dashboard's address", func() bool { return process.Exited() || strings.HasSuffix(process.Stdout(), "\n") })
	if process.Exited() {
		t.Fatalf("the dashboard ended: %+v", process.Wait())
	}
	t.Cleanup(func() { process.Terminate().Expect(t, 0) })
	var printed struct{ URL string }
	harness.Check(t, json.Unmarshal([]byte(process.Stdout()), &printed))
	return printed.URL
}

type browser struct {
	t   *testing.T
	ctx context.Context
}

// startBrowser fails the test if a page throws, or breaks its security policy.
func startBrowser(t *testing.T) browser {
	t.Helper()
	program, err := exec.LookPath("chromium")
	if err != nil {
		testkit.Lacks(t, "chromium")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(program), chromedp.WindowSize(1280, 900), chromedp.WSURLReadTimeout(harness.Patience))
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stop)
	return browser{t, ctx}.newTab()
}

// newTab opens a window, so that all tabs count as visible. They share the browser's connections.
func (b browser) newTab() browser {
	t := b.t
	t.Helper()
	ctx, closeTab := chromedp.NewContext(b.ctx, chromedp.WithNewWindow(true))
	b.ctx = ctx
	b.do(chromedp.Navigate("about:blank"))
	messages, heard := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(heard)
		for message, err := range messages {
			if text := fmt.Sprintf("%+v", message); err == nil && !strings.Contains(text, "Failed to load resource") {
				t.Errorf("the browser's console says: %s", text)
			}
		}
	}()
	t.Cleanup(func() { closeTab(); <-heard })
	return b
}

func (b browser) do(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	harness.Check(b.t, chromedp.Do(b.ctx, actions...))
}

func evaluate[T any](b browser, expression string) T {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](expression))
	harness.Check(b.t, err)
	return value
}

// await returns once the element has each of the texts. It rides out a change of page.
func (b browser) await(selector string, texts ...string) {
	b.t.Helper()
	var shown string
	defer func() {
		if b.t.Failed() {
			b.t.Logf("%s showed: %.2000s", selector, shown)
		}
	}()
	for _, text := range texts {
		harness.Await(b.t, selector+" to show "+text, func() bool {
			shown, _ = chromedp.Run(b.ctx, chromedp.Evaluate[string](fmt.Sprintf("document.querySelector(%q)?.textContent ?? ''", selector)))
			return strings.Contains(shown, text)
		})
	}
	if evaluate[bool](b, "document.querySelector('.planted') !== null || 'planted' in window") {
		b.t.Fatal("a user's text became markup")
	}
}

func (b browser) click(selector string) {
	b.t.Helper()
	evaluate[bool](b, fmt.Sprintf("document.querySelector(%q).click(), true", selector))
}

func (b browser) open(url string) { b.t.Helper(); b.do(chromedp.Navigate(url)) }

func (b browser) resize(width int64) { b.t.Helper(); b.do(chromedp.EmulateViewport(width, 900)) }

func (b browser) text(selector string) string {
	b.t.Helper()
	return evaluate[string](b, fmt.Sprintf("document.querySelector(%q).textContent", selector))
}

// expect takes a condition in JavaScript.
func (b browser) expect(condition string) {
	b.t.Helper()
	if !evaluate[bool](b, condition) {
		b.t.Errorf("it is not true that %s", condition)
	}
}

func (b browser) awaitTrue(condition string) {
	b.t.Helper()
	harness.Await(b.t, condition, func() bool {
		holds, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool](condition))
		return holds
	})
}

// awaitChange returns once a refresh has changed the element's text.
func (b browser) awaitChange(selector string) {
	b.t.Helper()
	before := b.text(selector)
	harness.Await(b.t, selector+" to change", func() bool { return b.text(selector) != before })
}

// look checks that the page fits a phone, a split screen and a laptop. If QUARRY_SCREENSHOTS
// names a directory, it leaves a picture of each there. That shows what a test cannot judge, and is off since
// nothing reads the pictures. Set it after a change to the pages. Unmeasured; no journal entry.
func (b browser) look(name string) {
	b.t.Helper()
	for _, width := range []int64{400, 640, 1280} {
		b.resize(width)
		b.awaitTrue(fmt.Sprint("innerWidth == ", width))
		b.expect("document.documentElement.scrollWidth <= innerWidth")
		if dir := os.Getenv("QUARRY_SCREENSHOTS"); dir != "" {
			picture, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
			harness.Check(b.t, err)
			harness.Check(b.t, os.WriteFile(filepath.Join(dir, fmt.Sprintf("%s-%d.png", name, width)), picture, 0o644))
		}
	}
}
