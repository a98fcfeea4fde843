package api

import (
	"context"
	"errors"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/health"
)

// CheckReady returns an error unless the node should receive calls.
func (s *Server) CheckReady(ctx context.Context) error {
	switch {
	case s.isDraining.Load():
		return errors.New("draining")
	case s.hasExpiredCredentials(time.Now()):
		return errors.New("the credentials file is unreadable")
	case s.config.CheckReady != nil && s.config.CheckReady(ctx) != nil:
		return errors.New("the store is unreachable")
	}
	return nil
}

// getCertificateExpiry returns the zero time without TLS.
func (s *Server) getCertificateExpiry() time.Time {
	if s.certificate == nil {
		return time.Time{}
	}
	return health.GetChainExpiry(s.certificate.current.Load())
}

// ListProblems returns what an operator must fix on this node.
func (s *Server) ListProblems() []health.Problem {
	var problems []health.Problem
	if err := s.GetReloadFailure(); err != nil {
		problems = append(problems, health.Problem{
			Message: "a changed file could not be loaded: " + err.Error(),
			Action:  "Correct the file; the node loads it again within a second. Until then it accepts no new key or certificate.",
		})
	}
	if expiry := s.getCertificateExpiry(); !expiry.IsZero() {
		problems = append(problems, health.CheckExpiry("the certificate that clients see", expiry,
			"Replace the files of --tls-cert and --tls-key. No restart is needed.")...)
	}
	return problems
}
