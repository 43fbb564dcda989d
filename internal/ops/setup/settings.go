package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/BurntSushi/toml"

	"tallyglass.example/tallyglass/internal/member/keyfolder"
)

// ForDraws returns the address at which the chain for draws runs beside the beacon's, which is ten ports on.
func ForDraws(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if number, _ := strconv.Atoi(port); number > 0 {
		return net.JoinHostPort(host, strconv.Itoa(number+10))
	}
	return address
}

var portsForDraws = map[string]map[string]any{
	"member": {"listen": ":7410", "http": "127.0.0.1:7411", "metrics": "127.0.0.1:7413"},
	"mirror": {"http": "127.0.0.1:8090", "metrics": "127.0.0.1:8091"},
}

// Settings returns the site's settings file with some of its role's settings changed. It begins
// with the shipped example if there is no file yet, and keeps every other line and comment.
func (s *Site) Settings(changes map[string]any) ([]byte, error) {
	data, err := keyfolder.ReadFile(s.SettingsPath())
	text := string(data)
	if errors.Is(err, fs.ErrNotExist) {
		text = s.example()
	} else if err != nil {
		return nil, err
	}
	text = edit(text, s.Role, changes)
	if !isTOML(text) {
		return nil, fmt.Errorf("%s is not laid out like the example, so it cannot be changed; edit it by hand",
			s.SettingsPath())
	}
	return []byte(text), nil
}

func (s *Site) example() string {
	member, mirror := *s, *s
	member.Role, mirror.Role = "member", "mirror"
	text := edit(shipped("tallyglass.toml"), "mirror", map[string]any{"dir": mirror.Home()})
	text = edit(text, "member", map[string]any{"keys": member.Home() + "/keys", "dir": member.Home() + "/data"})
	for role, ports := range portsForDraws {
		if s.Draws {
			text = edit(text, role, ports)
		}
	}
	return text
}

func isTOML(text string) bool { return toml.Unmarshal([]byte(text), new(map[string]any)) == nil }

var (
	headingLine = regexp.MustCompile(`^\s*\[\s*([a-z]+)\s*\]`)
	settingLine = regexp.MustCompile(`^\s*(#?[a-z-]+)\s*=`)
)

// find returns the first line from start on in which a pattern finds one of some words, or else the number of lines.
func find(lines []string, start int, pattern *regexp.Regexp, words ...string) int {
	for i := start; i < len(lines); i++ {
		if found := pattern.FindStringSubmatch(lines[i]); found != nil && slices.Contains(words, found[1]) {
			return i
		}
	}
	return len(lines)
}

// edit puts each setting in place of its line in a section, or else of the line that shows its default.
func edit(text, section string, settings map[string]any) string {
	lines := strings.Split(strings.TrimSuffix(text, "\n"), "\n")
	heading := find(lines, 0, headingLine, section)
	if heading == len(lines) {
		lines = append(lines, "["+section+"]")
	}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		within := lines[:find(lines, heading+1, headingLine, "member", "mirror", "relay", "keeper")]
		first := find(within, heading, settingLine, name)
		if first == len(within) {
			first = find(within, heading, settingLine, "#"+name)
		}
		end := min(first+1, len(within))
		for end < len(within) && !isTOML(strings.Join(lines[first:end], "\n")+"\n") { // a list may take several lines
			end++
		}
		line, _ := toml.Marshal(map[string]any{name: settings[name]}) // text, numbers and lists never fail
		lines = slices.Replace(lines, first, end, strings.TrimSpace(string(line)))
	}
	return strings.Join(lines, "\n") + "\n"
}
