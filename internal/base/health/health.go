// Package health defines what a component tells operators about itself. Package
// status gathers these values for `lamina status` and the status page.
//
// Text is shown verbatim to anyone with the admin token, so it must hold no item
// data and no secret.
package health

import (
	"crypto/tls"
	"crypto/x509"
	"time"
)

// Problem is a condition that an operator should act on.
type Problem struct {
	// Message states the condition in the user's terms, as a lowercase clause.
	Message string `json:"message"`
	// Action is the next step, as a sentence.
	Action string `json:"action"`
	// IsWarning marks a risk that leaves the cluster healthy, such as a missing backup.
	IsWarning bool `json:"warning,omitempty"`
}

// Fact is a line of information, such as the latest restorable time.
type Fact struct {
	Name  string `json:"name"`
	Value string `json:"value"`
}

// Findings is the result of one component's check.
type Findings struct {
	Problems []Problem `json:"problems,omitempty"`
	Facts    []Fact    `json:"facts,omitempty"`
}

// expiryNotice equals the notice of the rules in deploy/alerts.yml.
const expiryNotice = 30 * 24 * time.Hour

// GetChainExpiry returns the expiry of the leaf of certificate, or that of its issuer if that follows
// it and expires first. It ignores the later certificates: a bundle may hold an expired cross-signature
// of a root, which a client that trusts the root does not use.
func GetChainExpiry(certificate *tls.Certificate) time.Time {
	expiry := certificate.Leaf.NotAfter
	if len(certificate.Certificate) > 1 {
		if issuer, err := x509.ParseCertificate(certificate.Certificate[1]); err == nil && issuer.NotAfter.Before(expiry) {
			return issuer.NotAfter
		}
	}
	return expiry
}

// CheckExpiry returns a warning if the certificate that subject names expires soon,
// and a problem if it has expired.
func CheckExpiry(subject string, expiry time.Time, action string) []Problem {
	date := expiry.UTC().Format("2006-01-02 15:04 MST")
	switch remaining := time.Until(expiry); {
	case remaining <= 0:
		return []Problem{{Message: subject + " expired on " + date, Action: action}}
	case remaining < expiryNotice:
		return []Problem{{Message: subject + " expires on " + date, Action: action, IsWarning: true}}
	default:
		return nil
	}
}
