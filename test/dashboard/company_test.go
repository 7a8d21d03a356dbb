package dashboard_test

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/dashboard"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

const proxySecret = "0123456789abcdef0123456789abcdef"

func asViewer(t *testing.T, admin *harness.Workspace) *harness.Workspace {
	t.Helper()
	token := strings.TrimSpace(admin.Quarry("cluster", "token", "board", "--role=viewer").Expect(t, 0).Stdout)
	admin.Quarry("join", token, "-o", "viewer.json").Expect(t, 0)
	return admin.With(admin.Path("viewer.json"))
}

// serveCompany returns the address that the dashboard listens on.
func serveCompany(t *testing.T, viewer *harness.Workspace, flags ...string) string {
	t.Helper()
	process := viewer.Start(append([]string{"dashboard"}, flags...)...)
	harness.Await(t, "the dashboard", func() bool { return process.Exited() || process.Stdout() != "" })
	if process.Exited() {
		t.Fatalf("the dashboard ended: %+v", process.Wait())
	}
	t.Cleanup(func() { process.Terminate().Expect(t, 0) })
	listening := regexp.MustCompile(`on (\S+)\.\n`)
	harness.Await(t, "its address", func() bool { return listening.MatchString(process.Stderr()) })
	return listening.FindStringSubmatch(process.Stderr())[1]
}

// statusFor returns 0 if there is no answer.
func statusFor(t *testing.T, client *http.Client, address, host string, header http.Header) int {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, address, nil)
	harness.Check(t, err)
	request.Host, request.Header = host, header
	response, err := client.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body)
	return response.StatusCode
}

func TestABuildsLinkOpensThroughTheCompanysProxyAndInNoOtherWay(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := harness.Up(t, "--schedulers=3", "--caches=1", "--builders=1")
	w := c.Workspace(t)
	proxy := httptest.NewUnstartedServer(nil)
	host := proxy.Listener.Addr().String()
	public, viewer := "http://"+host+"/quarry", asViewer(t, w)
	flags := []string{"--url", public, "--proxy-secret", w.Write("secret.txt", "\ufeff"+proxySecret+"\r\n")}
	behind := serveCompany(t, viewer, flags...)
	proxy.Config.Handler = &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(&url.URL{Scheme: "http", Host: behind})
		r.Out.Host = r.In.Host
		r.Out.Header.Set(dashboard.SecretHeader, proxySecret)
	}}
	proxy.Start()
	t.Cleanup(proxy.Close)

	w.Quarry("cluster", "dashboard", public).Expect(t, 0)
	c.Leader(t).Kill(t)
	file := w.WriteRecipe("build.json", harness.Only(harness.Shell("echo error: it broke; false", nil)))
	built := w.JSON(1, "build", file)
	link := harness.Decode[struct{ URL string }](t, built).URL
	if !strings.HasPrefix(link, public+"/builds/") || !strings.Contains(built.Stderr, link+"\n") {
		t.Fatalf("the build printed %+v", built)
	}
	b.open(link)
	b.await("main", "it broke")

	secret := http.Header{dashboard.SecretHeader: {proxySecret}}
	for _, try := range []struct {
		path, host string
		header     http.Header
		want       int
	}{
		{"/quarry/queue", host, secret, http.StatusOK},
		{"/quarry/queue", "other.example", secret, http.StatusMisdirectedRequest},
		{"/queue", host, secret, http.StatusNotFound},
		{"/quarry/queue", host, http.Header{"X-Forwarded-User": {"ada"}}, http.StatusForbidden},
		{"/quarry/assets/style.css", behind, http.Header{dashboard.SecretHeader: {proxySecret[1:]}}, http.StatusForbidden},
	} {
		if got := statusFor(t, http.DefaultClient, "http://"+behind+try.path, try.host, try.header); got != try.want {
			t.Errorf("%+v got %d", try, got)
		}
	}

	w.Quarry("cluster", "dashboard").Expect(t, 0)
	if link := harness.Decode[struct{ URL string }](t, w.JSON(1, "build", file)).URL; link != "" {
		t.Errorf("a build still has the link %s", link)
	}
	w.Quarry("cluster", "dashboard", "javascript:alert(1)").Expect(t, 2, "not a plain address")
	w.Quarry("cluster", "dashboard", "https://quarry.example.com:99999/").Expect(t, 2, "port above")
	w.Quarry(append([]string{"dashboard"}, flags...)...).Expect(t, 2, "can only read")
	viewer.Quarry("dashboard", "--url", public).Expect(t, 2, "proves itself")
	viewer.Quarry("dashboard", "--url", public, "--proxy-secret", w.Write("short", "\n")).Expect(t, 2, "one word")
}

func TestAProxyCanProveItselfByItsCertificate(t *testing.T) {
	t.Parallel()
	testkit.Need(t, "openssl")
	w := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=0").Workspace(t)
	w.Shell(`for name in board proxy other; do openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes \
		-subj /CN=$name -addext subjectAltName=IP:127.0.0.1 -keyout $name.key -out $name.pem 2>/dev/null; done`)
	behind := serveCompany(t, asViewer(t, w), "--url=https://quarry.example.com",
		"--proxy-cert=proxy.pem", "--tls-cert=board.pem", "--tls-key=board.key")
	for name, want := range map[string]int{"proxy": http.StatusOK, "other": 0, "": 0} {
		config := &tls.Config{RootCAs: x509.NewCertPool()}
		config.RootCAs.AppendCertsFromPEM([]byte(w.Read("board.pem")))
		if own, err := tls.LoadX509KeyPair(w.Path(name+".pem"), w.Path(name+".key")); err == nil {
			config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &own, nil }
		}
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: config}}
		if got := statusFor(t, client, "https://"+behind+"/queue", "Quarry.example.com:443", nil); got != want {
			t.Errorf("the certificate %q got %d", name, got)
		}
	}
}

func TestAViewerReadsAndChangesNothing(t *testing.T) {
	t.Parallel()
	w := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1").Workspace(t)
	file := w.WriteRecipe("build.json", harness.Only(harness.Shell("echo said; echo made >out", nil)))
	built, viewer := w.Build(file), asViewer(t, w)
	for _, args := range [][]string{
		{"builds"}, {"status"}, {"usage"}, {"pins"}, {"renew"}, {"steps", built.ID, "--json"}, {"logs", built.ID, "only"},
		{"timeline", built.ID}, {"wait", built.ID, "-o", "out"}, {"compare", built.ID, built.ID},
	} {
		viewer.Quarry(args...).Expect(t, 0)
	}
	for _, args := range [][]string{
		{"build", file}, {"put", w.Write("new", "new")}, {"cancel", built.ID}, {"pin", "p", built.ID},
		{"cluster", "dashboard"}, {"cluster", "token", "ada", "--role=user"},
	} {
		viewer.Quarry(args...).Expect(t, 77, "can only read")
	}
}
