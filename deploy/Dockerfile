# UNTESTED: no container engine has built or run this recipe. See docs/monitoring.md.
#
#   docker build --file deploy/Dockerfile --tag vatrena .
#   docker run --detach --restart unless-stopped --stop-timeout 30 --network host --read-only \
#     --cap-drop ALL --ulimit nofile=262144 --ulimit nice=35 --ulimit core=0 \
#     --volume /var/lib/vatrena:/var/lib/vatrena vatrena
#
# The volume holds node.key, transport.key, node.toml, genesis.toml, descriptor.toml and the directory data/, which
# `vatrena member join` creates and without which a new network never starts. It must belong to user 7400.
# Load deploy/vatrena.nft on the host.
# Host networking keeps address translation off the control path. Set no CPU limit: throttling is a pause.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
RUN cargo build --release --locked --package vatrena

FROM debian:bookworm-slim
# An S3 store needs the root certificates. The binary has time zones of its own, but prefers the host's.
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates tzdata && rm -r /var/lib/apt/lists
COPY --from=build /source/target/release/vatrena /usr/local/bin/vatrena
USER 7400:7400
VOLUME /var/lib/vatrena
# Control, bulk and API. The operator port, 7403, stays on loopback.
EXPOSE 7400 7400/udp 7401 7402
ENTRYPOINT ["vatrena"]
CMD ["node", "--dir", "/var/lib/vatrena", "--log-format", "json"]
