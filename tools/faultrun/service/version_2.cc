#include "ledger.h"
#include "witness.h"

TH_ROUTE("POST /separate", witness::Census<2, witness::Mode::separate>);
TH_ROUTE("POST /combined", witness::Census<2, witness::Mode::combined>);
TH_ROUTE("POST /cached", witness::Census<2, witness::Mode::cached>);
TH_ROUTE("POST /window", witness::Window<2>);
TH_ROUTE("POST /ledger/tops", ledger::Tops<2>);
TH_ROUTE("POST /ledger/summary", ledger::Summary<2>);
TH_ROUTE("POST /ledger/fees", ledger::Fees<2>);
