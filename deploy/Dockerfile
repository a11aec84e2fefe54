# The context is a folder with a static binary: see docs/kubernetes.md.
FROM scratch AS empty
WORKDIR /empty/tmp

FROM scratch
# A sink or a watch that is far behind needs a temporary folder.
COPY --from=empty --chown=65532:65532 /empty /
COPY quarry /usr/local/bin/quarry
ENV PATH=/usr/local/bin
USER 65532:65532
ENTRYPOINT ["quarry"]
