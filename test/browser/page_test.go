//go:build browser

package browser

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/beacon-ledger/lamina/internal/localcluster"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

var screenshotDirectory = flag.String("screenshots", "", "save the page at each step in `DIRECTORY`")

const (
	adminToken  = "first-token-0123456789"
	secondToken = "second-token-0123456789"
	// markupZone must appear as text.
	markupZone = "<b>zone</b>"
	// callInterval gives each API node 40 reads and 40 writes a second.
	callInterval = 25 * time.Millisecond

	phoneWidth   = 390
	desktopWidth = 1300
)

func TestMain(m *testing.M) { laminatest.RunTests(m) }

// startCluster returns the nodes of a `lamina cluster` by name.
func startCluster(t *testing.T, tokenFile string) map[string]localcluster.Node {
	directory := t.TempDir()
	logFile, err := os.Create(filepath.Join(t.TempDir(), "cluster.log"))
	laminatest.RequireNoError(t, err)
	defer logFile.Close()
	command := laminatest.NewCommand(t, laminatest.BuildLamina(t), "cluster", "--data-dir", directory, fmt.Sprintf("--base-port=%d", laminatest.ReservePorts(t)), "--api-nodes=2", "--store-nodes=3",
		"--store-arg=--cache-size=64MiB", "--api-arg=--admin-token-file="+tokenFile, "--api-arg=--max-in-flight-requests=100", "--api-arg=--zone="+markupZone)
	command.Stderr = logFile
	laminatest.SetGracefulStop(command)
	laminatest.StartCommand(t, command)
	laminatest.WaitForLog(t, logFile.Name(), "(cluster is running)")
	for _, name := range []string{"api-0", "api-1"} { // They start last.
		laminatest.WaitForEndpoint(t, filepath.Join(directory, name+".log"))
	}
	var nodes []localcluster.Node
	laminatest.RequireNoError(t, json.Unmarshal([]byte(laminatest.ReadFile(t, filepath.Join(directory, "nodes.json"))), &nodes))
	nodesByName := map[string]localcluster.Node{}
	for _, node := range nodes {
		nodesByName[node.Name] = node
	}
	t.Cleanup(func() { // A paused node would not stop.
		for _, node := range nodes {
			_ = syscall.Kill(node.PID, syscall.SIGCONT)
		}
	})
	return nodesByName
}

func callAPI(ctx context.Context, node localcluster.Node, operation, body string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+node.Address, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("X-Amz-Target", "DynamoDB_20120810."+operation)
	request.Header.Set("Authorization", "AWS4-HMAC-SHA256 Credential=test/20270101/us-east-1/dynamodb/aws4_request, SignedHeaders=host, Signature="+strings.Repeat("0", 64))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", operation, content)
	}
	return err
}

// startLoad sends calls at a fixed rate, whatever their results, until the test ends.
func startLoad(t *testing.T, nodes ...localcluster.Node) {
	var calls sync.WaitGroup
	t.Cleanup(calls.Wait)
	calls.Go(func() {
		ticks := time.Tick(callInterval)
		for index := 0; t.Context().Err() == nil; index++ {
			<-ticks
			key := `"id":{"S":"secret"}` // the hot item
			if index%2 == 0 {
				key = fmt.Sprintf(`"id":{"S":"%d"}`, index%500)
			}
			for _, node := range nodes {
				calls.Go(func() {
					_ = callAPI(t.Context(), node, "GetItem", `{"TableName":"payments","Key":{"id":{"S":"secret"}}}`)
				})
				calls.Go(func() {
					_ = callAPI(t.Context(), node, "PutItem", fmt.Sprintf(`{"TableName":"payments","Item":{%s,"state":{"S":"%d"}}}`, key, index))
				})
			}
		}
	})
}

type page struct {
	t         *testing.T
	ctx       context.Context
	stepCount int
}

func openBrowser(t *testing.T) *page {
	// The sandbox cannot start under root, and the browser loads only this test's page.
	ctx, stopBrowser := chromedp.NewExecAllocator(t.Context(), append(chromedp.DefaultExecAllocatorOptions[:], chromedp.NoSandbox)...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	p := &page{t: t, ctx: ctx}
	p.setWidth(desktopWidth)
	return p
}

func (p *page) setWidth(pixelCount int64) {
	laminatest.RequireNoError(p.t, chromedp.Do(p.ctx, chromedp.EmulateViewport(pixelCount, 600)))
}

func (p *page) evaluateText(script string) string {
	p.t.Helper()
	text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string](script))
	laminatest.RequireNoError(p.t, err)
	return text
}

func (p *page) requireNoSidewaysScroll() {
	p.t.Helper()
	overflows := p.evaluateText(`[...document.querySelectorAll("html, .card")].filter((element) => element.scrollWidth > element.clientWidth)
		.map((element) => element.innerText.slice(0, 20) + ": " + element.scrollWidth + " px in " + element.clientWidth).join("; ")`)
	if overflows != "" {
		p.t.Errorf("elements scroll sideways: %q", overflows)
	}
}

// A touch gesture ends when the element on which it began is removed.
func (p *page) requireRefreshKeepsElements() {
	p.t.Helper()
	const getTable = `document.querySelector("table")`
	previousText := p.evaluateText(`window.touchedCells = [...` + getTable + `.querySelectorAll("td")]; ` + getTable + `.innerText`)
	laminatest.WaitUntil(p.t, "a refresh", func() error {
		if p.evaluateText(getTable+".innerText") == previousText {
			return errors.New("the first table is unchanged")
		}
		return nil
	})
	if removedCount := p.evaluateText(`String(touchedCells.filter((cell) => !cell.isConnected).length)`); removedCount != "0" {
		p.t.Errorf("a refresh has removed %s cells, expected 0", removedCount)
	}
}

// navigate logs in as a user does, with the token as the password.
func (p *page) navigate(node localcluster.Node, token string) {
	laminatest.RequireNoError(p.t, chromedp.Do(p.ctx, chromedp.Navigate("http://operator:"+token+"@"+node.AdminAddress+"/")))
}

// waitForText waits until the visible text, with its spaces collapsed, matches each of
// patterns. A pattern that starts with "!" must not match.
func (p *page) waitForText(step string, patterns ...string) {
	p.t.Helper()
	defer p.saveScreenshot(step)
	laminatest.WaitUntil(p.t, step, func() error {
		text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("document.body.innerText"))
		for _, pattern := range patterns {
			expression, isNegated := strings.CutPrefix(pattern, "!")
			if regexp.MustCompile(expression).MatchString(strings.Join(strings.Fields(text), " ")) == isNegated {
				return errors.Join(err, fmt.Errorf("expected %q in:\n%s", pattern, text))
			}
		}
		return err
	})
}

func (p *page) saveScreenshot(step string) {
	if *screenshotDirectory == "" {
		return
	}
	p.stepCount++
	image, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
	laminatest.RequireNoError(p.t, err)
	laminatest.RequireNoError(p.t, os.WriteFile(filepath.Join(*screenshotDirectory, fmt.Sprintf("%d-%s.png", p.stepCount, step)), image, 0o644))
}

func TestStatusPageDuringIncidents(t *testing.T) {
	tokenFile := filepath.Join(t.TempDir(), "admin-token")
	writeToken := func(token string) { laminatest.RequireNoError(t, os.WriteFile(tokenFile, []byte(token), 0o600)) }
	writeToken(adminToken)
	nodes := startCluster(t, tokenFile)
	signalNodes := func(signal syscall.Signal, names ...string) {
		for _, name := range names {
			laminatest.RequireNoError(t, syscall.Kill(nodes[name].PID, signal))
		}
	}
	laminatest.RequireNoError(t, callAPI(t.Context(), nodes["api-0"], "CreateTable", `{"TableName":"payments","BillingMode":"PAY_PER_REQUEST",
		"KeySchema":[{"AttributeName":"id","KeyType":"HASH"}],"StreamSpecification":{"StreamEnabled":true,"StreamViewType":"KEYS_ONLY"},
		"AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"},{"AttributeName":"state","AttributeType":"S"}],"WarmThroughput":{"WriteUnitsPerSecond":4000},
		"GlobalSecondaryIndexes":[{"IndexName":"by-state","KeySchema":[{"AttributeName":"state","KeyType":"HASH"}],"Projection":{"ProjectionType":"ALL"}}]}`))
	laminatest.RequireNoError(t, callAPI(t.Context(), nodes["api-0"], "CreateTable", `{"TableName":"`+strings.Repeat("audit", 51)+`","BillingMode":"PAY_PER_REQUEST",
		"KeySchema":[{"AttributeName":"id","KeyType":"HASH"}],"AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"}]}`))
	startLoad(t, nodes["api-0"], nodes["api-1"])
	p := openBrowser(t)
	p.navigate(nodes["api-0"], adminToken)

	// One node alone has 40 reads a second.
	p.waitForText("healthy", "HEALTHY", "!NOT HEALTHY", `reads (7\d|8\d)`, "Throttling none", "api-1 "+markupZone, "payments by-state", `Hot range .*table payments \(\d+%\)`,
		`Measured payments - none seen 1\d\d `, `Hot items.* payments \d+`, "!secret", "!table audit")
	p.requireNoSidewaysScroll()
	p.setWidth(phoneWidth)
	p.saveScreenshot("phone")
	p.requireNoSidewaysScroll()
	p.requireRefreshKeepsElements()
	p.setWidth(desktopWidth)

	signalNodes(syscall.SIGSTOP, "store-1", "store-2")
	p.waitForText("outage", "UNAVAILABLE", `2 of 3 store nodes do not answer \(store-1, store-2\) Start the store nodes`, "Answered 0 reads/s, 0 writes/s",
		"reads 0 writes 0", `throttled [1-9]\S* failed [1-9]`, `write p99 (4\.[89]|5)\S*K`, "!not the sequencer's leader")
	signalNodes(syscall.SIGCONT, "store-1", "store-2")
	p.waitForText("recovered", "!NOT HEALTHY", "!UNAVAILABLE", "throttled 0 failed 0")

	signalNodes(syscall.SIGKILL, "api-1", "store-2")
	p.waitForText("dead-nodes", "NOT HEALTHY", "API node api-1 in zone "+markupZone+" does not answer; .* 1 of 2, so one more failure stops every call Restart", `tolerated: 0 store nodes, 0 API nodes node store-2 is down Start it`, "!discard-ranges",
		`storage down - \d+ - - - - - -`, `reads (3\d|4\d)`)

	writeToken(secondToken)
	p.waitForText("rejected-token", "The admin token was rejected", "!does not answer", "reads – writes –")
	p.navigate(nodes["api-0"], secondToken)
	p.waitForText("accepted-token", "NOT HEALTHY", `reads \d`)

	signalNodes(syscall.SIGKILL, "api-0")
	p.waitForText("dead-page", "This node does not answer", "reads – writes –", "write p99 –", "!Store nodes")
}
