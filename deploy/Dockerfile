# UNTESTED: no container runtime was at hand, so this has never been built.
#
#   docker build -f deploy/Dockerfile --build-arg RELEASE=v1.2.3 -t tallyglass .
#   docker run --read-only --cap-drop ALL --ulimit nofile=65536 -p 7400:7400 \
#       -v /etc/tallyglass:/etc/tallyglass:ro -v /var/lib/tallyglass:/var/lib/tallyglass tallyglass member
#
# User 65532 must own the mounted folder. The keys must be on a volume: a signing
# record that goes with its container is a lost one.

FROM golang:1.26.8 AS build
ARG RELEASE=dev
WORKDIR /src
COPY . .
RUN deploy/release.sh "$RELEASE" "linux/$(go env GOARCH)" && mv dist/tallyglass-"$RELEASE"-linux-* /tallyglass

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /tallyglass /tallyglass
USER 65532:65532
ENV TALLYGLASS_CONFIG=/etc/tallyglass/tallyglass.toml
EXPOSE 7400
ENTRYPOINT ["/tallyglass"]
