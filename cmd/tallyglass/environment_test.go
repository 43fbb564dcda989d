package main

import (
	"strings"
	"testing"
)

func TestTheVariablesOfAKubernetesServiceAreNoSettings(t *testing.T) {
	for _, section := range sectionNames {
		prefix, address := environmentPrefix(section), "http"
		if section == "keeper" { // which has no other
			address = "metrics"
		}
		for _, service := range []string{prefix, prefix + "SERVICE_", prefix + "HTTP_", prefix + "0_"} {
			for _, name := range strings.Fields("SERVICE_HOST SERVICE_PORT SERVICE_PORT_WEB PORT PORT_80_TCP PORT_443_UDP_ADDR") {
				t.Setenv(service+name, "10.9.0.1")
			}
		}
		t.Setenv(prefix+strings.ToUpper(address), ":9100")
		cmd, _, _ := rootCommand().Find([]string{section})
		if err := readSettings(cmd, ""); err != nil || cmd.Flag(address).Value.String() != ":9100" {
			t.Errorf("a %s took %v for its address: %v", section, cmd.Flag(address).Value, err)
		}
		for _, mistake := range []string{"HTPP", "PORTS", "LEASE_PORT"} {
			t.Setenv(prefix+mistake, "1")
			if err := readSettings(cmd, ""); err == nil || !strings.Contains(err.Error(), prefix+mistake) {
				t.Errorf("%s%s gave %v", prefix, mistake, err)
			}
			t.Setenv(prefix+mistake, "")
		}
	}
}
