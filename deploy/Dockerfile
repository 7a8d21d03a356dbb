# From the repository's root: docker build -f deploy/Dockerfile -t quarry .
# Steps see a builder's /usr, so for builders set BASE to an image with your compilers.
ARG BASE=debian:stable-slim

FROM golang:1.27 AS build
WORKDIR /src
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /quarry ./cmd/quarry

FROM $BASE
# Under /usr, each upgrade of Quarry would make a new system image.
COPY --from=build /quarry /opt/quarry/bin/quarry
# The base may have no root certificates, which an https bucket needs. Its own still count.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /opt/quarry/certs/
ENV SSL_CERT_DIR=/etc/ssl/certs:/etc/pki/tls/certs:/opt/quarry/certs
ENV PATH=/opt/quarry/bin:$PATH
ENTRYPOINT ["quarry"]
