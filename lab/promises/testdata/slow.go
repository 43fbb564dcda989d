package main

import (
	"os"
	"time"

	"tallyglass.example/tallyglass/internal/sys/durable"
)

// run.sh adds this file to the product's command. Each sync then takes as much longer as the file $SYNC_TIME says.
func init() {
	durable.BeforeSync = func(string) {
		text, _ := os.ReadFile(os.Getenv("SYNC_TIME"))
		longer, _ := time.ParseDuration(string(text))
		time.Sleep(longer)
	}
}
