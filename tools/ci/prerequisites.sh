# shellcheck shell=bash
# Installs what ./demo, ./test and CI need, or names the command that does. They source this file.

export PATH="${CARGO_HOME:-$HOME/.cargo}/bin:/usr/local/go/bin:$PATH:/usr/sbin:/sbin"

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

# Succeeds if the version FOUND, which may be empty, is at least OLDEST.
is_at_least() {
    [ -n "$1" ] && printf '%s\n' "$2" "$1" | sort --version-sort --check=quiet
}

# Has rustup install what its first argument names, or says how to get rustup.
with_rustup() {
    command -v rustup >/dev/null ||
        stop "$1 is missing. Run this, and then try again:" "" "    curl --proto '=https' -sSf https://sh.rustup.rs | sh -s -- -y"
    rustup "${@:2}"
}

# Makes sure of a Rust that is new enough, and of the components that are named. The default toolchain stays as it is.
need_rust() {
    local oldest component
    oldest=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
    if ! is_at_least "$(rustc --version 2>/dev/null | cut -d' ' -f2)" "$oldest"; then
        with_rustup "Rust $oldest or later" toolchain install "$oldest" --profile minimal
        export RUSTUP_TOOLCHAIN=$oldest
    fi
    for component in "$@"; do
        cargo "${component#rust}" --version >/dev/null 2>&1 || with_rustup "$component" component add "$component"
    done
}

# Makes sure of a Python that can make virtual environments.
need_python() {
    python3 -c 'import ensurepip' 2>/dev/null || install_packages python3 python3-venv
}

# Makes sure of a Go that is new enough, which Debian's and Ubuntu's seldom are.
need_go() {
    local oldest
    oldest=$(sed -n 's/^go //p' clients/go/go.mod)
    is_at_least "$(go -C clients/go env GOVERSION 2>/dev/null)" "go$oldest" ||
        stop "Go $oldest or later is missing. Run this, and then try again:" "" \
            "    sudo rm -rf /usr/local/go && curl -fL https://go.dev/dl/go$oldest.linux-$(dpkg --print-architecture).tar.gz | sudo tar -xz -C /usr/local"
}

# What every build needs, as arguments for `need`.
# shellcheck disable=SC2034
BUILD_TOOLS=(cc:build-essential make:make curl:curl update-ca-certificates:ca-certificates)
