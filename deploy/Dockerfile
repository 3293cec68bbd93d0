# Build from the repository root: docker build -f deploy/Dockerfile -t gitfleet .
FROM golang:1.26-bookworm AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN go build -trimpath -o /gitfleet ./cmd/gitfleet

FROM debian:bookworm-slim
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates && rm -r /var/lib/apt/lists/*
RUN useradd --uid 8400 --user-group gitfleet && install -d -o gitfleet -g gitfleet -m 0700 /var/lib/gitfleet
COPY --from=build /gitfleet /usr/local/bin/gitfleet
USER 8400:8400
VOLUME /var/lib/gitfleet
EXPOSE 8400 8401
ENTRYPOINT ["gitfleet"]
CMD ["node"]
