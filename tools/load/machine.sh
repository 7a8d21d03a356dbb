#!/bin/bash
# Runs one machine's part of a farm that is only for measuring. Give every machine the same command.
# docs/performance.md has an example.
#
#   start             found a cluster, start this machine's nodes, and record its meters and profiles
#   await SECONDS     on the drivers, wait until every builder takes work, and so has the same system image
#   load WORKLOAD...  on the drivers, run a workload together
#   restart           start this machine's builders again with their data, for other SETTINGS, SLOW or FAILING
#   replace SIGNAL    send this machine's builders KILL, or TERM and 30 s later KILL, and start cold ones; only once
#   report FROM TO    say what this machine did and waited for between two Unix times, and copy that time's profiles to $RESULTS
#   stop              end what start began, and delete its data
#
# MACHINES is a file with a line "HOST ROLE [ZONE]" for each machine, and HOST is this one. The roles are scheduler,
# non-voter, cache, builder and driver. The first driver founds the cluster, and gives its keys to whoever asks,
# so use a private network. The machines need curl, jq and python3.
set -euo pipefail

: "${MACHINES:?}" "${HOST:?}" "${PROGRAMS:?the directory of quarry, load and faketool}"
: "${STATE:?a directory for the data of the nodes}" "${RESULTS:?a directory for logs and profiles}"
: "${BUILDERS:=20}"                                   # on each builder's machine, each held to one processor
: "${SETTINGS:={\"slots\":32,\"cache_bytes\":912261120\}}" # of each builder
: "${SLOW:=}" "${FAILING:=}"                          # builders, by name, that play a slow one and a failing one
: "${CHECKOUTS:=/dev/shm}"                            # in memory, or the drivers' disks would be what is measured
: "${BIND:=$HOST}"                                    # the address on which to listen

quarry=$PROGRAMS/quarry
hosts() { awk -v role="$1" '$2 == role { print $1 }' "$MACHINES"; }
column() { awk -v host="$1" -v n="$2" '$1 == host { print $n }' "$MACHINES"; }
members() { awk -v role="$1" '$2 == role { print $1 ":7400" ($3 ? "=" $3 : "") }' "$MACHINES" | paste -sd,; }
place() { hosts "$1" | awk -v host="$2" '$1 == host { print NR }'; }
name_of() { echo "$(column "$1" 2)-$(place "$(column "$1" 2)" "$1")"; } # such as cache-2; builders add a number
role=$(column "$HOST" 2) first=$(hosts driver | sed -n 1p)

# background NAME COMMAND... logs to NAME.log, and notes the process for stop.
background() {
	"${@:2}" >>"$STATE/$1.log" 2>&1 &
	echo $! >"$STATE/$1.pid"
}

fetch() { curl -fs --retry 300 --retry-delay 1 --retry-all-errors "http://$first:7499/$1" -o "$STATE/${1##*/}"; }

found() {
	local farm=$STATE/farm host name zone i
	"$quarry" cluster init --dir "$farm" --builders 0 --schedulers "$(members scheduler)" --caches "$(members cache)" >/dev/null
	{ hosts scheduler; hosts non-voter; hosts cache; } | jq -Rn '[{targets: [inputs + ":7410"]}]' >"$farm/targets.json"
	for host in $(hosts builder); do
		zone=$(column "$host" 3) name=$(name_of "$host")
		for i in $(seq $((2 * BUILDERS))); do echo "$name-$i" ${zone:+--zone "$zone"}; done
	done | xargs -rL1 -P"$(nproc)" "$quarry" cluster add-builder --dir "$farm" >/dev/null
	background files python3 -m http.server 7499 --bind "$BIND" --directory "$farm"
	export QUARRY_CONFIG=$farm/client.json
	until "$quarry" status --json 2>/dev/null | jq -e '.leader | length > 0' >/dev/null; do sleep 1; done
	for host in $(hosts non-voter); do
		zone=$(column "$host" 3)
		"$quarry" cluster add-scheduler --dir "$farm" --no-vote "$(name_of "$host")" "$host:7400" ${zone:+--zone "$zone"}
	done
	touch "$farm/ready"
}

start_member() {
	local name
	name=$(name_of "$HOST")
	fetch "config/$name.json"
	background node "$quarry" node "$STATE/$name.json" --listen "$BIND:7400" --monitor "$BIND:7410" --pprof "$loopback:7600"
}

# start_builders AFTER starts those that follow that number.
start_builders() {
	local i name slack cores
	mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
	fetch ready
	for i in $(seq $(($1 + 1)) $(($1 + BUILDERS))); do
		name=$(name_of "$HOST")-$i slack=0
		fetch "config/$name.json"
		jq ". + $SETTINGS" "$STATE/$name.json" >"$STATE/node-$i.json"
		case $name in "$SLOW") slack=500000 ;; "$FAILING") slack=50001 ;; esac # see internal/fakerepo/toolchain
		background "node-$i" bash -c 'echo $0 >/proc/$$/timerslack_ns; exec "$@"' "$slack" \
			taskset -c "${cores[(i - 1) % ${#cores[@]}]}" "$quarry" node "$STATE/node-$i.json" \
			--monitor "$BIND:$((7409 + i))" --pprof "$loopback:$((7599 + i))"
	done
}

# Each line has the time, and then totals: the processors' ticks in programs, in the kernel, idle, idle for a disk, and
# stolen; the disks' writes and sectors, and the milliseconds for which the busiest was at work; the bytes received and
# sent; and the microseconds in which some task waited for a processor, and for a disk, which not every kernel counts.
record_meters() {
	local pressures=()
	! cat /proc/pressure/{cpu,io} >/dev/null 2>&1 || pressures=(/proc/pressure/{cpu,io})
	while sleep 2; do
		awk -v now="$EPOCHSECONDS" '
			$1 == "cpu" { cpu = sprintf("%.0f %.0f %.0f %.0f %.0f", $2 + $3, $4 + $7 + $8, $5, $6, $9) }
			FILENAME ~ /diskstats/ && $3 ~ /^(vd[a-z]|sd[a-z]|nvme[0-9]+n1)$/ { writes += $8; sectors += $10; if ($13 > busy) busy = $13 }
			FILENAME ~ /net/ && sub(/:/, " ") && $1 != "lo" { received += $2; sent += $10 }
			$1 == "some" { waited[FILENAME] = substr($5, 7) }
			END {
				printf "%s %s %.0f %.0f %.0f %.0f %.0f %.0f %.0f\n", now, cpu, writes, sectors, busy, received, sent,
					waited["/proc/pressure/cpu"], waited["/proc/pressure/io"]
			}' /proc/stat /proc/diskstats /proc/net/dev "${pressures[@]}"
	done
}

record_profiles() {
	while :; do
		curl -fs "http://$HOST:7410/metrics" -o "$STATE/$EPOCHSECONDS.metrics" || :
		curl -fs "http://$loopback:7600/debug/pprof/profile?seconds=15" -o "$STATE/$EPOCHSECONDS.pprof" || sleep 1
	done
}

# end PIDFILE... kills the processes, and waits for them.
end() {
	local file pid
	for file; do
		[[ -f $file ]] || continue
		pid=$(<"$file")
		rm "$file"
		kill -KILL "$pid" 2>/dev/null && tail --pid="$pid" -s 0.1 -f /dev/null || :
	done
}

loopback=127.0.0.1
[[ $HOST != 127.* ]] || loopback=$HOST # a rehearsal on one machine

case ${1:?start, await, load, restart, replace, report or stop} in
start)
	mkdir -p "$STATE" "$RESULTS"
	background meters record_meters
	case $role in
	scheduler | non-voter | cache) start_member ;;
	builder) start_builders 0 ;;
	driver)
		[[ $HOST != "$first" ]] || found
		for file in ready client.json authority.json targets.json; do fetch "$file"; done
		exit
		;;
	*) exit ;;
	esac
	background profiles record_profiles
	;;
await)
	[[ $role == driver ]] || exit 0
	wanted=$(($(hosts builder | wc -l) * BUILDERS))
	until
		QUARRY_CONFIG=$STATE/client.json "$quarry" status --json >"$STATE/status.json" &&
			jq -e "[.nodes[] | select(.role == \"builder\" and .up and .problem == null)] | length >= $wanted" \
				"$STATE/status.json" >/dev/null
	do
		if ((SECONDS >= ${2:?})); then
			echo "fewer than $wanted builders take work" >&2
			jq -r '.nodes[] | select(.problem) | "\(.name | sub("-[0-9]+$"; "")): \(.problem)"' "$STATE/status.json" | uniq -c >&2
			exit 1
		fi
		sleep 1
	done
	;;
load)
	[[ $role == driver ]] || exit 0
	count=$(hosts driver | wc -l) together=()
	((count == 1)) || together=(--drivers "$first:7500" --members "$count" --member $(($(place driver "$HOST") - 1)))
	QUARRY_CONFIG=$STATE/client.json exec "$PROGRAMS/load" "${@:2}" --quarry "$quarry" --tool "$PROGRAMS/faketool" \
		--dir "$CHECKOUTS" --targets "$STATE/targets.json" "${together[@]}"
	;;
restart)
	[[ $role == builder ]] || exit 0
	end "$STATE"/node-*.pid
	start_builders 0
	;;
replace)
	[[ $role == builder ]] || exit 0
	old=("$STATE"/node-*.pid)
	cat "${old[@]}" | xargs kill -s "${2:?KILL or TERM}"
	background notice eval 'sleep 30; end "${old[@]}"'
	start_builders "$BUILDERS"
	;;
report)
	[[ -f $STATE/meters.log ]] || exit 0
	awk -v from="${2:?}" -v to="${3:?}" -v who="$role" '
		$1 >= from && $1 <= to {
			for (i = 1; i <= NF; i++) { if (!seen) first[i] = $i; grown[i] = $i - first[i]; step[i] = $i - last[i]; last[i] = $i }
			if (seen++ && (share = 1 - (step[4] + step[5]) / (step[2] + step[3] + step[4] + step[5] + step[6])) > peak) peak = share
		}
		END {
			if (seen < 2) exit
			ticks = (grown[2] + grown[3] + grown[4] + grown[5] + grown[6]) / 100
			printf "%s: %.0f%% in programs, %.0f%% in the kernel, %.0f%% stolen, %.0f%% for all three at the peak; ",
				who, grown[2] / ticks, grown[3] / ticks, grown[6] / ticks, 100 * peak
			printf "%.0f%% idle for a disk, %.0f%% idle otherwise; ", grown[5] / ticks, grown[4] / ticks
			printf "some task waited for a processor %.0f%% of the time, and for a disk %.0f%%; the disk was at work %.0f%%; ",
				grown[12] / grown[1] / 1e4, grown[13] / grown[1] / 1e4, grown[9] / grown[1] / 10
			printf "a second: %.0f writes of %.0f MiB, %.0f Mbit received, %.0f Mbit sent\n",
				grown[7] / grown[1], grown[8] / 2048 / grown[1], grown[10] / 125000 / grown[1], grown[11] / 125000 / grown[1]
		}' "$STATE/meters.log"
	for file in "$STATE"/*.pprof "$STATE"/*.metrics; do
		name=${file##*/}
		[[ ! -s $file ]] || ((${name%.*} < $2 || ${name%.*} > $3)) || cp "$file" "$RESULTS/$role-$name"
	done
	;;
stop)
	end "$STATE"/*.pid
	rm -rf "$STATE"
	;;
*)
	echo "unknown command $1" >&2
	exit 2
	;;
esac
