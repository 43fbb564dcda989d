package api

import (
	"net/http"
	"time"

	"github.com/valyala/fasthttp"
)

var (
	errNoStatus   = &problem{http.StatusServiceUnavailable, "this server has no member's view of the beacon now; ask a member", time.Second}
	errNoEvidence = &problem{http.StatusNotFound, "this server holds no such proof; ask the member whose /v1/status names it", 0}
)

func (d *door) getStatus(ctx *fasthttp.RequestCtx) error {
	if d.Status == nil {
		return errNoStatus
	}
	return d.sendFresh(ctx, d.Status(), errNoStatus)
}

func (d *door) getEvidence(ctx *fasthttp.RequestCtx, name []byte) error {
	if d.Evidence == nil {
		return errNoEvidence
	}
	return d.sendFresh(ctx, d.Evidence(string(name)), errNoEvidence)
}

func (d *door) sendFresh(ctx *fasthttp.RequestCtx, body []byte, missing *problem) error {
	if _, err := parseQuery(ctx, 0); err != nil {
		return err
	} else if body == nil {
		return missing
	}
	d.charge(len(body))
	ctx.Response.Header.Set("Cache-Control", cacheNever)
	ctx.SetContentType(typeJSON)
	ctx.Response.SetBodyRaw(body)
	return nil
}
