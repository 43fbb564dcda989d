// Package web holds the page that mirrors serve at /, where anybody can watch
// rounds, and run or check a draw.
//
// The page is one file, so a reader can save it, compare it and use it offline.
// It is built from src/ by "npm run build" and committed, so Go needs no Node.
package web

import (
	_ "embed"
	"strings"
)

// Page is the whole page, in HTML.
//
//go:embed index.html
var Page string

// Live is the page's view of the newest round by itself, at half the size.
//
//go:embed live.html
var Live string

// Policy returns the Content-Security-Policy to serve [Page] under: the page's
// own, narrowed so that it can talk only to its server, and cannot be framed.
func Policy() string { return policyOf(Page) }

// LivePolicy returns the same for [Live].
func LivePolicy() string { return policyOf(Live) }

func policyOf(page string) string {
	_, policy, _ := strings.Cut(page, `content="default-src`)
	policy, _, _ = strings.Cut(policy, "connect-src")
	return "default-src" + policy + "connect-src 'self'; frame-ancestors 'none'"
}
