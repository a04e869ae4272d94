<?xml version="1.0" encoding="UTF-8"?>
<testsuites>
  <testsuite name="shop/times_out" tests="1" failures="0" errors="1">
    <testcase name="shop/times_out" status="run" duration="4" time="4"><error message="exited with error code 142"></error></testcase>
      <system-out>
Generated test.log (if the file is not UTF-8, then this may be unreadable):
<![CDATA[exec ${PAGER:-/usr/bin/less} "$0" || exit 1
Executing tests from //shop:times_out
-----------------------------------------------------------------------------
-- Test timed out at 2027-01-10 04:10:30 UTC --]]>
      </system-out>
    </testsuite>
</testsuites>
