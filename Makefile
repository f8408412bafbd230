# Each target first installs the Debian packages that it needs and that are missing.
JOBS ?= $(shell nproc)
PREFIX ?= /usr/local
# Each test of real processes runs a whole fabric. With 0 workers, the tests run one at a time.
PYTEST_WORKERS ?= $(shell expr $(JOBS) / 3)

.PHONY: build demo test build-sanitize test-sanitize lint install package clean configure
.NOTPARALLEL:

# The release programs, in build/bin.
build: configure
	cmake --build build -j $(JOBS) --target suvi suvi-switch

demo: build
	build/bin/suvi demo

test: configure
	@scripts/install-packages test
	cmake --build build -j $(JOBS)
	scripts/run-tests build $(JOBS) $(PYTEST_WORKERS)

build-sanitize:
	@scripts/install-packages build test
	cmake --preset sanitize --log-level=WARNING
	cmake --build build-sanitize -j $(JOBS)

# The same tests under AddressSanitizer and UndefinedBehaviorSanitizer.
test-sanitize: build-sanitize
	scripts/run-tests build-sanitize $(JOBS) $(PYTEST_WORKERS)

lint:
	@scripts/install-packages build lint
	JOBS=$(JOBS) scripts/lint

install: build
	cmake --install build --prefix "$(PREFIX)"

# Writes build/suvi_VERSION_ARCHITECTURE.deb.
package: configure
	@scripts/install-packages package
	cmake -DSUVI_STATIC_SWITCH=OFF --log-level=WARNING build
	cmake --build build -j $(JOBS) --target suvi suvi-switch
	cd build && cpack
	cmake -USUVI_STATIC_SWITCH --log-level=WARNING build

clean:
	rm -rf build build-fuzz build-lint build-mutation build-sanitize

configure:
	@scripts/install-packages build
	@test -f build/build.ninja || cmake --preset release --log-level=WARNING
