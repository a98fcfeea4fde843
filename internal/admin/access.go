package admin

import (
	"crypto/subtle"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"

	"github.com/beacon-ledger/lamina/internal/platform/loopback"
)

const minTokenLength = 16

func readTokens(path string) ([]string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var tokens []string
	for index, line := range strings.Split(strings.TrimPrefix(string(content), "\uFEFF"), "\n") {
		token := strings.TrimSpace(line)
		if token == "" || strings.HasPrefix(token, "#") {
			continue
		}
		if len(token) < minTokenLength {
			return nil, fmt.Errorf("the token on line %d of %s has fewer than %d characters", index+1, path, minTokenLength)
		}
		tokens = append(tokens, token)
	}
	if len(tokens) == 0 {
		return nil, fmt.Errorf("%s holds no token; write the output of `openssl rand -hex 20` to it", path)
	}
	return tokens, nil
}

// getPresentedToken returns the bearer token, or the password that a browser sends.
func getPresentedToken(request *http.Request) string {
	if scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return token
	}
	_, password, _ := request.BasicAuth()
	return password
}

// restrictAccess applies the package's access rules before handler.
func restrictAccess(tokenFile string, handler http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		// A browser always sends Host, so a request without one is not from a rebound page.
		if tokenFile == "" && request.Host != "" && !loopback.IsHost(request.Host) {
			http.Error(writer, "the Host header must be localhost or a loopback address", http.StatusForbidden)
			return
		}
		if path := request.URL.Path; tokenFile != "" && path != "/health" && path != "/ready" {
			tokens, err := readTokens(tokenFile)
			if err != nil {
				http.Error(writer, "the node's --admin-token-file is unreadable or invalid", http.StatusInternalServerError)
				return
			}
			presented := []byte(getPresentedToken(request))
			if !slices.ContainsFunc(tokens, func(token string) bool { return subtle.ConstantTimeCompare(presented, []byte(token)) == 1 }) {
				// A challenge would suspend the page's poll behind a password dialog, which looks like a timeout.
				if request.Header.Get("X-Requested-With") == "" {
					writer.Header().Set("WWW-Authenticate", `Basic realm="Lamina"`)
				}
				http.Error(writer, "send the admin token as a bearer token or as the password", http.StatusUnauthorized)
				return
			}
		}
		handler.ServeHTTP(writer, request)
	}
}
