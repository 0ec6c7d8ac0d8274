# From the repository's root: docker build -f deploy/Dockerfile -t elastic-cp .
FROM debian:bookworm-slim AS build
ARG EXTRAS=delta,iceberg
RUN apt-get update && apt-get install -y --no-install-recommends gcc libc6-dev python3-dev python3-venv
COPY MANIFEST.in README.md pyproject.toml setup.py /source/
COPY src /source/src
RUN python3 -m venv /opt/elastic-cp && /opt/elastic-cp/bin/pip install --no-cache-dir "/source[$EXTRAS]"

FROM debian:bookworm-slim
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates etcd-server python3 tini \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 7400 --user-group --create-home elastic-cp \
    && install -d -m 0700 -o elastic-cp -g elastic-cp /var/lib/elastic-cp
COPY --from=build /opt/elastic-cp /opt/elastic-cp
ENV PATH=/opt/elastic-cp/bin:$PATH
USER 7400:7400
WORKDIR /home/elastic-cp
ENTRYPOINT ["tini", "--", "elastic-cp"]
