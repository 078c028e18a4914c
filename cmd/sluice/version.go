package main

import "runtime/debug"

// version is that of the newest entry in CHANGELOG.md. A test keeps the SDKs' packages in step with it.
const version = "0.5.0"

// commit is set by the release build. Other builds have it from Go, if they were made in a clone.
var commit string

func fullVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && commit == "" {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				commit = setting.Value[:min(len(setting.Value), 7)]
			}
		}
	}
	if commit == "" {
		return version
	}
	return version + " (" + commit + ")"
}
