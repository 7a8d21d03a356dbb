# From the repository's root: docker build -f deploy/Dockerfile -t quarry .
# Steps see a builder's /usr, so for builders set BASE to an image with your compilers.
ARG BASE=debian:stable-slim

FROM golang:1.26 AS build
WORKDIR /src
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /quarry ./cmd/quarry

FROM $BASE
# Under /usr, each upgrade of Quarry would make a new system image.
COPY --from=build /quarry /opt/quarry/bin/quarry
ENV PATH=/opt/quarry/bin:$PATH
ENTRYPOINT ["quarry"]
