package api_test

import (
	"strings"
	"testing"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/testkit/apitest"
	"tallyglass.example/tallyglass/internal/testkit/bubble"
)

// HAProxy's health checks use OPTIONS unless they are told otherwise.
func TestABalancersCheckCanFailAndAPreflightCannot(t *testing.T) {
	for caughtUp, status := range map[bool]int{true: 200, false: 503} {
		bubble.Test(t, func(t *testing.T) {
			s := start(t, func(c *api.Config) { c.CaughtUp = func() bool { return caughtUp } })
			s.Open(2)
			for _, url := range []string{s.URL + "/healthz", s.URL + named + "/healthz"} {
				expect(t, "a check", apitest.Do("OPTIONS", url), status, nil)
				expect(t, "a preflight", apitest.Do("OPTIONS", url, "Access-Control-Request-Method", "GET"), 204, nil)
			}
		})
	}
}

func TestAParentDomainsCookiesShutNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := start(t)
		s.Open(2)
		cookies := strings.Repeat(`consent={"a":1,"b":2}; `, 1000)
		expect(t, "a round", get(s.URL+"/v1/rounds/2", "Cookie", cookies, "Accept", api.Binary), 200, round(2).Bytes())
		expect(t, "too many", get(s.URL+"/v1/info", "Cookie", cookies+cookies), 431, nil)
	})
}
