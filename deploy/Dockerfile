# The context is a folder with a static binary: see docs/kubernetes.md.
FROM scratch
COPY quarry /usr/local/bin/quarry
ENV PATH=/usr/local/bin
USER 65532:65532
ENTRYPOINT ["quarry"]
