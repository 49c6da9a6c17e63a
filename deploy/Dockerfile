# Build it in an unpacked release archive: docker build --file deploy/Dockerfile --tag ebb .
FROM eclipse-temurin:25-jre
COPY bin /opt/ebb/bin
COPY lib /opt/ebb/lib
COPY examples /opt/ebb/examples
RUN /opt/ebb/bin/ebb create-aot-cache || true
RUN install --directory --owner 7400 --group 7400 /var/lib/ebb
USER 7400:7400
VOLUME /var/lib/ebb
EXPOSE 7400 7401 8080 9092
ENTRYPOINT ["/opt/ebb/bin/ebb"]
