# docker build -t escrow . && docker run --rm escrow demo
FROM maven:3-eclipse-temurin-25 AS build
COPY . /source
RUN /source/bin/mvn -q -Dquick -Dmaven.test.skip -pl cli -am package \
    && mkdir /opt/escrow \
    && tar -xzf /source/cli/target/escrow-*.tar.gz --strip-components=1 -C /opt/escrow

FROM eclipse-temurin:25-jre
RUN useradd --uid 10001 --create-home --home-dir /var/lib/escrow escrow
COPY --from=build /opt/escrow /opt/escrow
USER escrow
WORKDIR /var/lib/escrow
VOLUME /var/lib/escrow
ENTRYPOINT ["/opt/escrow/bin/escrow"]
CMD ["--help"]
