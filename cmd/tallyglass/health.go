package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/sys/delay"
	"tallyglass.example/tallyglass/internal/upstream"
)

func healthCommand() *cobra.Command {
	var wait time.Duration
	cmd := &cobra.Command{
		Use:   "health",
		Short: "Check that the server on this machine serves the newest round",
		Long: `Ask the mirror or relay of the settings for /healthz, or else their member. With TLS, the server
must show the certificate in its settings, and that must not have expired. So this needs no
host name and no certificate authority. The exit status is 1 unless the server is healthy,
and serves the chain of the settings.`,
		Example: "  systemctl restart tallyglass-mirror && tallyglass health --wait 30s",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			local, err := localServers(settingsFile(cmd))
			if err != nil {
				return err
			}
			chain, err := local.membersChain()
			if local.mirror != nil {
				chain = local.mirror.chain
			} else if err != nil {
				return cli.Invalid(err)
			}
			deadline := time.Now().Add(wait)
			url, answer, err := local.askHealth(cmd.Context(), chain)
			for err != nil && time.Now().Before(deadline) && delay.Sleep(cmd.Context(), 250*time.Millisecond) {
				url, answer, err = local.askHealth(cmd.Context(), chain)
			}
			if err != nil {
				return cli.Invalid(fmt.Errorf("%w; see the server's log, and \"tallyglass status\"", err))
			}
			return cli.PrintResult(cmd, json.RawMessage(answer), fmt.Sprintf("healthy  %s  %s\n", url, answer))
		},
	}
	cmd.Flags().DurationVar(&wait, "wait", 0, "keep asking for this `TIME`, as after a start")
	cli.AddJSONFlag(cmd)
	return cmd
}

func (l *local) askHealth(ctx context.Context, chain string) (url, answer string, err error) {
	url = upstream.LocalURL(l.member.HTTP)
	transport := &http.Transport{DisableKeepAlives: true}
	if l.mirror != nil {
		url = upstream.LocalURL(l.mirror.http)
	}
	if l.mirror != nil && l.mirror.cert != "" {
		url = strings.Replace(url, "http", "https", 1)
		transport.TLSClientConfig = &tls.Config{InsecureSkipVerify: true, VerifyConnection: l.checkCertificate}
	}
	client := &http.Client{Transport: transport, Timeout: 5 * time.Second}
	code, answer, err := askBriefly(ctx, client, url+"/healthz")
	if err == nil && code != http.StatusOK {
		err = fmt.Errorf("%s answers %d %s: %s", url, code, http.StatusText(code), answer)
	}
	if err != nil || chain == "" {
		return url, answer, err
	}
	code, _, err = askBriefly(ctx, client, url+"/chains/"+strings.ToLower(chain)+"/v1/info")
	if err == nil && code != http.StatusOK {
		err = fmt.Errorf("%w (status %d)", anotherChainAt(url, chain), code)
	}
	return url, answer, err
}

// askBriefly returns the status of an answer, and its beginning.
func askBriefly(ctx context.Context, client *http.Client, url string) (code int, text string, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, "", err
	}
	response, err := client.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, 4<<10))
	return response.StatusCode, strings.TrimSpace(string(body)), err
}

func (l *local) checkCertificate(state tls.ConnectionState) error {
	own, err := l.certificate()
	switch {
	case err != nil:
		return err
	case !own.Equal(state.PeerCertificates[0]):
		return errors.New("the server shows another certificate than that in its settings")
	case time.Now().After(own.NotAfter):
		return errors.New("the server's certificate has expired")
	}
	return nil
}
