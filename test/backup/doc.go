// Package backup tests backing up and restoring clusters of real processes, under load and through outages.
package backup
