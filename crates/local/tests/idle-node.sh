#!/bin/sh
# Stands in for `rightlink node`: keeps its command line and does nothing.
while :; do sleep 0.1; done
