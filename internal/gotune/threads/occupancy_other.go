//go:build !linux

package threads

func coreSeconds() (idle, total float64) { return 0, 0 }
