package dashboard

import (
	"net/http"
	"slices"
	"strings"
)

// signIn answers a link with another secret, as of an earlier dashboard. Who gives the present one goes on to its page.
func (d *Dashboard) signIn(w http.ResponseWriter, r *http.Request, secret string) {
	const maxFormBytes = 8 << 10
	r.Body = http.MaxBytesReader(w, r.Body, maxFormBytes)
	parts := strings.Split(strings.TrimSpace(r.PostFormValue("address")), "/")
	if slices.ContainsFunc(parts, func(part string) bool { return isSecret(part, secret) }) {
		_, rest, _ := strings.Cut(strings.TrimPrefix(r.URL.RequestURI(), "/"), "/")
		http.Redirect(w, r, d.Root()+rest, http.StatusSeeOther)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.WriteHeader(http.StatusForbidden)
	_ = d.templates.ExecuteTemplate(w, "signin.html", nil) // the browser has gone
}
