# shellcheck shell=bash
# Installs what ./demo, ./test and CI need, or names the command that does. They source this file.

export PATH="${CARGO_HOME:-$HOME/.cargo}/bin:$PATH:/usr/sbin:/sbin"

stop() {
    printf '%s\n' "$@" >&2
    exit 1
}

# Installs Debian packages, unless that would take a password that nobody can type.
install_packages() {
    local sudo=()
    command -v apt-get >/dev/null || stop "Install your system's equivalent of these Debian packages, and run this again: $*"
    if [ "$(id -u)" != 0 ]; then
        sudo=(sudo)
        [ -t 0 ] || sudo+=(--non-interactive)
        "${sudo[@]}" true 2>/dev/null ||
            stop "Some packages are missing. Run this, and then try again:" "" "    sudo apt-get update && sudo apt-get install $*"
    fi
    "${sudo[@]}" apt-get update -q
    "${sudo[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qy --no-install-recommends "$@"
}

# Takes pairs of the form PROGRAM:PACKAGE, and installs the packages of the programs that are missing.
need() {
    local pair missing=()
    for pair in "$@"; do
        command -v "${pair%:*}" >/dev/null || missing+=("${pair#*:}")
    done
    [ ${#missing[@]} = 0 ] || install_packages "${missing[@]}"
}

# Succeeds if the compiler is at least as new as the given version.
has_rust() {
    local found
    found=$(rustc --version 2>/dev/null | cut -d' ' -f2)
    [ -n "$found" ] && printf '%s\n' "$1" "$found" | sort --version-sort --check=quiet
}

# Makes sure of a Rust that is new enough, and of the components that are named. The default toolchain stays as it is.
need_rust() {
    local oldest component
    oldest=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
    if ! has_rust "$oldest"; then
        command -v rustup >/dev/null ||
            stop "Rust $oldest or later is missing. Run this, and then try again:" "" \
                "    curl --proto '=https' -sSf https://sh.rustup.rs | sh -s -- -y"
        rustup toolchain install "$oldest" --profile minimal
        export RUSTUP_TOOLCHAIN=$oldest
    fi
    for component in "$@"; do
        cargo "${component#rust}" --version >/dev/null 2>&1 || rustup component add "$component"
    done
}

# What every build needs, as arguments for `need`.
# shellcheck disable=SC2034
BUILD_TOOLS=(cc:build-essential make:make curl:curl update-ca-certificates:ca-certificates)
