// Package backup tests backups and restores through the protocol, on a simulated store and clock.
package backup
