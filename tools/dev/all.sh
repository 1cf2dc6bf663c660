# shellcheck shell=bash
# Every function of ./dev, for itself and for the steps of tools/testrun.

source tools/dev/common.sh
source tools/dev/install.sh
source tools/dev/lint.sh
source tools/dev/test.sh
source tools/dev/bundle.sh
source tools/dev/demo.sh
