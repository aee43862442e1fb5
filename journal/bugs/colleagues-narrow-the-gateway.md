# Colleagues behind one narrow link got a user elsewhere refused

**Found by** the testers of the promises and of the clients, both models. 0.2.0 did not have it.

**How it showed.** Two users with addresses of their own shared 8 Mbit/s, and drew once at the same time. A user on loopback was then refused for 7 to 9 s on an idle cluster.

**Cause.** Two addresses in a row that got slower were taken to show the gateway's own link, as [two tabs](two-tabs-narrow-the-gateway.md) once were. A refused user sends nothing that could disprove it.

**Fix.** That limit holds only while all frames under way are of clients that have slowed down, or were never much faster. Any other client's frame is planned without it, and so tests it.

**Cost.** If the gateway's link really narrows outwards only, each fast client can get one frame late before the limit holds for it.

**Tests.** `ColleaguesWhoSlowEachOtherDownSetNoLimitForAFastClientElsewhere`, `ALimitThatOnlyOthersHaveMetRefusesNoFastClient`
