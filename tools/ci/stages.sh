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
# The process ids of the stages that no phase waits for.
spare=()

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
    while [ "$(running_stages | wc -l)" -ge "$STAGES_AT_ONCE" ]; do wait -n || true; done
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

# Starts a stage that only computes, and lets it go on through the later phases. It must run its tests under the command in THROTTLE,
# which gives them a third of the cores, and only while nothing else wants those. A small computer runs it as any other stage.
spare_stage() {
    local cores
    if [ "$STAGES_AT_ONCE" = 1 ]; then
        stage "$@"
    elif is_chosen "$1"; then
        cores=$(python3 -c 'import os; own = sorted(os.sched_getaffinity(0)); print(*own[-len(own) // 3 :], sep=",")')
        THROTTLE="taskset --cpu-list $cores chrt --idle 0" stage "$@"
        spare+=($!)
    fi
}

# Gives the spare stages all the cores, and waits for them.
end_spare_stages() {
    local job process cores
    cores=$(taskset --cpu-list --pid $$ | cut -d: -f2 | tr -d ' ')
    for job in "${spare[@]}"; do
        # A process may end meanwhile.
        for process in $(pgrep --pgroup "$job"); do _=$(taskset --all-tasks --cpu-list --pid "$cores" "$process" 2>&1) || true; done
    done
    spare=()
    end_phase "The spare stages"
}

# Prints the process ids of the stages that are running, but for the spare ones.
running_stages() {
    jobs -rp | grep -vxFf <(printf '%s\n' "${spare[@]}") || true
}

# Waits for the stages that have been started, which together are the phase NAME.
end_phase() {
    local job
    for job in $(running_stages); do wait "$job" || true; done
    echo "-- $1 ended at $SECONDS s" >>"$LOGS/summary"
}

all_passed() {
    ! compgen -G "$LOGS/*.failed" >/dev/null
}

# Prints every stage's verdict and time, then the retries and the failed tests, and exits.
finish() {
    local pattern
    echo
    cat "$LOGS/summary"
    tools/ci/digest "$LOGS"
    all_passed || stop "Some stages failed. Their output is above, and in $LOGS."
    for pattern in "${CHOSEN[@]}"; do
        [ -n "${matched[$pattern]:-}" ] || stop "No stage is called $pattern."
    done
    exit 0
}
