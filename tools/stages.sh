# shellcheck shell=bash
# Runs the stages of ./test side by side, and reports each one's output, verdict and time.

# Job control gives each stage a process group of its own, and leaves SIGINT to its tests.
set -m
LOGS=target/stages
rm -rf "$LOGS" && mkdir -p "$LOGS"

stop_stages() {
    local job
    for job in $(jobs -rp); do kill -- "-$job" || true; done
}
trap stop_stages EXIT

# Each stage uses several cores by itself, so a small computer runs one at a time.
STAGES_AT_ONCE=$(($(nproc) < 16 ? 1 : $(nproc) / 4))

# The patterns in CHOSEN that have matched a stage.
declare -A matched=()

# Succeeds if the stage NAME is to run: if CHOSEN is empty, or one of its patterns matches.
is_chosen() {
    local pattern found=$((${#CHOSEN[@]} == 0))
    for pattern in "${CHOSEN[@]}"; do
        # shellcheck disable=SC2053 # It is a pattern.
        if [[ $1 = $pattern ]]; then found=1 matched[$pattern]=1; fi
    done
    [ $found = 1 ]
}

# Starts the stage NAME, which runs the rest of the arguments, as soon as there is room for it.
stage() {
    local name=$1 log="$LOGS/${1// /-}.log"
    shift
    is_chosen "$name" || return 0
    while [ "$(jobs -rp | wc -l)" -ge "$STAGES_AT_ONCE" ]; do wait -n || true; done
    # A stage has failed until it says otherwise, so one that is killed is not missed.
    touch "$log.failed"
    (
        set +e
        TIMEFORMAT='%0R %0U %0S'
        { time { (set -e; "$@") >"$log" 2>&1 </dev/null; }; } 2>"$log.time"
        status=$? verdict=FAILED
        [ $status != 0 ] || { verdict=ok && rm "$log.failed"; }
        read -r seconds user system <"$log.time"
        printf -v line '%-7s%-28s%5d s %6d CPU-s' $verdict "$name" "$seconds" $((user + system))
        echo "$line" >>"$LOGS/summary"
        echo "======== $line" | flock "$LOGS" cat - "$log"
    ) &
}

# Waits for the stages that have been started, which together are the phase NAME.
end_phase() {
    wait
    echo "-- $1 ended at $SECONDS s" >>"$LOGS/summary"
}

all_passed() {
    ! compgen -G "$LOGS/*.failed" >/dev/null
}

# Prints every stage's verdict and time, and exits.
finish() {
    local pattern
    echo
    cat "$LOGS/summary"
    all_passed || stop "Some stages failed. Their output is above, and in $LOGS."
    for pattern in "${CHOSEN[@]}"; do
        [ -n "${matched[$pattern]:-}" ] || stop "No stage is called $pattern."
    done
    exit 0
}
